# A closure belongs to a drive by the evidence

## The problem

A closure names an id and a pose number. Once two drives have had one id, it may mean either. [Release 0.5.0](writers-and-breaks.md) let its owner decide, by when it was stored.
Testers then moved tags by 50 m and 126 m with a vehicle that drove on under the old id, a log that was posted again, a late post and a dead owner.

## What was built

1. A closure to such an id waits for no answer. It is flooded as measured, and every drive that may have the pose pins it.
2. Each belief first solves without those closures, and tests each against every drive. Where frames are not joined, it asks whether two closures in a row agree.
   The verdict is a function of what is held, so no clock, repeat or death changes it.
3. If the tests can't tell, the closure stays with the one drive that had pinned its pose. A holder floods an outcast's pins when it casts it out. If both had, the closure stays out.
4. A term has already passed its test, against the drive that answered it. It falls with that drive, and counts again under the new id.
5. A closure that the wrong drive has rejected is flooded again by its owner, and overrules that rejection if it fits.

## Options that lost

| option | why not |
| --- | --- |
| the closure's `t` against the drive's | it is void when `t` begins anew, and raw records lack it. Adding it would cost every raw closure 2 or 3 B of about 45. Reasoned |
| the owner asks each drive in turn | a dead owner asks nobody. Reasoned |
| flood every closure to such an id | 12,000 records a shift for one vehicle of the brief's fleet. Reasoned |
| flood one instead of rejecting it | built, and then deleted. It missed those that were rejected before the second drive was known, and could count a closure twice that both robots had reported |
| leave out every tie | built. A tester lost 4 of 5 old closures, and their owner's frame, to a stranger's rename |
| give an untestable one to the id that it names | built. The same tester put tags 50 m off with a sigma of 4 cm, before the rename |
| count any pose that an outcast's records bring as its pin | built. Every drive brings its first pose, so closures to pose 0 were still lost. Only a holder that had both the pose and the closure now says so |

## What is left

- A closure that the meant drive never heard of, and that nothing can test, stays with the id that it names. So it did before the second drive was known.
  No rule can do better: with the two vehicles' starting places swapped, every log, record and letter is the same, and the closures mean the other drive. It is [a limit](limits.md).
- One that the running holder of the id has agreed is not tested against the other drive. It is then within its gate of that holder's pose.
- A fit counts only if the belief knows the two poses' offset to 1 m. Otherwise a drive with a loose prior would fit everything.
- Rejected closures of a dead owner stay rejected. No other disk has the measurement or the owner's pin, so they would have to be shared before anybody knows of the second drive.
  [Flooding every rejected closure](appeal-always.patch) passes the test. With six robots and a tenth of the closures false, 12 and 15 rejections added 30 and 14 records, and 6% and 4% more bytes, on two seeds.
  Those records are never summed, and their pins join every solve. At the brief's 10,000 closures a minute, with 3% false, that is 144,000 closures a shift. So it was not kept.

## Cost

Nothing, until an id has had two drives. Then each belief takes a second solve while any such closure is raw. With 130 of them in a mine of four robots,
a belief took 0.37 to 0.47 s of CPU, of which the second solve and the tests were 0.30 to 0.39 s. Testing them in one batch, and pairs only when needed, made those 0.13 to 0.17 s and 0.06 to 0.08 s. Nothing was timed at full size.
