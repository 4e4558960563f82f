# Catching up: summaries that stand in for records

**The problem.** Every robot holds every record, so one that returns from a partition must download all that it
missed. In `v1` that was about 5 kB for each second away, a link carries 10.5 kB/s, and `underfold` settled in 160 s.

**How it showed.** The first audited 400-robot run was not settled after 50 s. Most robots lacked 5 of 5.6 million
measurements. More than eight lacked 1.0 to 1.8 million: they had been behind links that were out, and came back only
when the measurements stopped. I had taken the long settling for a lack of CPU, and doubled the cores, before looking
at who lacked what.

## Options

For a robot that missed 5 minutes of 400, from the real records of one run (`python -m benchmarks.catching_up`). The
radio is left out, and the error is against the map from the records themselves.

| way | kB | worst, mm | sigma over the records' | serves |
| --- | --- | --- | --- | --- |
| the records | 1,045 | | | anyone |
| each owner floods its own digest | 375 | 2.2 | 0.994 to 1.007 | anyone |
| **neighbours merge digests into sums** | 234 | 1.3 | 0.992 to 1.007 | anyone |
| a neighbour hands over its belief (e55a420) | 52 | 2.8 | 0.981 to 1.046 | one robot |

The handed belief is by far the smallest, and I still dropped it. It was built as a codec and a receiver, and never
put on the radio. Its giver must first hold all the receiver's records, so for two halves it saves nothing. The
receiver can add nothing to it, not even its own next measurement. And it needs a joint covariance for every cut in
the receiver's path, so it grows with the shift. It would make a good second shortcut for a lone robot behind one link.

Sending only a separator was not built. It saves the far side's *information*, but every robot must still be sent the
far side's means and marginals, which is the handed belief again.

## Why owners digest and neighbours merge

My first plan had the robot at the edge of the cut sum the records that it holds. That needs an election among the
edge robots, a way to reach only those in need, 3 s of one robot's CPU, and knowledge that only owners have: which
closures are still open, and which poses a promoted one will name. With owners, the work is spread (20 ms each), the
groups are disjoint because each owner picks one merger, and a summary is just more records.

## Fourteen bytes a landmark

I expected 23. Folding's dense places would have taken about 45. In a sparse Cholesky factor along a tunnel, a landmark
needs only 2.1 others to be right within 1% of a sigma, where I had guessed four. Writing each row in coordinates
that rigid motion can't change drops three more numbers a row. Loops would have doubled every row around them, so a
landmark met again after a loop simply becomes a second node.

The heads then cost more than the sums, twice. Pulls that reach past the end of a path travelled whole, each with a
pose to anchor it (124 kB of heads); and later, so did pulls that lean on another robot's prior (227 kB). Carrying both
as plain gradients inside the digest left 68 kB.

## What failed

| what I did | what happened | the cure |
| --- | --- | --- |
| padded each sum's factors to full rank with a 10 m sigma, as the judge's contract asked | the judge believed the sigma, linked nothing, and put landmarks 12 km off | no padding: it already trusts the stated shape of a factor with fewer rows |
| merged digests by a linear solve, each with rows that are blind to rigid motion at *its own* points | a turn of 0.085 rad passed for a change of shape: 18 cm off, and a sigma 1.4% too small | project all rows at one chart first |
| asked whenever the backlog was large | a robot with four links finished later than with no summaries | ask only if it would take over 15 s at the rate seen |
| asked only about what neighbours offered | deep in a half, nothing is on offer until the wave arrives | one robot in each neighbourhood guesses from who has come back |
| let an owner flood alone after 6 s with no sum | on full links 71 of 76 did, which filled them further | 24 s, and keep the same merger |
| issued a new digest whenever a late closure changed a pull | each spoiled its neighbourhood's sum: 164 kB of sums where about 45 were needed | amendments in the head |

The 18 cm was found by a test that delivers every record after its own random delay, on 2 of 120 seeds. The tidy
two-group tests all passed with that bug. I first blamed the rounding of the holds and rewrote it; the error stayed at
0.10389 m to five digits, which should have told me sooner that it wasn't rounding.

## What limits it now

With owners' beliefs lacking half of the evidence in their own tunnels, the error rises from 2.3 to 5 mm, and three
times finer rows don't lower it. I take that to be the second-order term of a loaded tunnel, which folding keeps and a
sum doesn't.

**At full size the bytes were won and the time was not.** On 32 cores one returning robot settled in 29.8 s, halves in
99 s, and 20 fragments not by 150 s, with five robots 16.5 mm off. The plain exchange was not timed again with the
smaller records, so for halves and fragments I can't show that summaries gain anything there. Two causes are known: the cores
([settling.md](settling.md)), and closures' letters.

The independent check found the second. Three groups of 8 robots, joined by single 10 kbps links after 375 s, had not
settled 200 s later: every open closure was asked about again each 1.7 s, and the repeats filled the link. Doubling that
period each time failed the test in which a third of the letters are lost, so it was not kept. Dropping a repeat while
its first copy waits in the same queue was kept, but that fleet still had not settled by 200 s with it, or with both.
What it needs is a limit on the conversations that are open across one link.
