# Trying to break retirement

[Raw path](retiring-path.md) and [promoted closures](retiring-closures.md) now leave their records for sums. A record retires only after its owner has cut
two or three more pieces, and most of the fault search's shifts end sooner. So the search said little about either design, and we tested them apart.

## What we ran

The judge was the search's own `Trial`, unchanged, and we added a check that `/v1/robots` lists every robot in the evidence. Most shifts had 2 to 4 robots
for 80 to 200 s at 20 poses a second, in 13 kinds of mine: with tight or false closures, lost starts, false priors and surveys, misreads, untagged tunnel,
long loops, and 3D with tilts. The runs span the first half hour after both designs landed.

| shifts | runs | faults | raw pieces taken back | closures retired |
| --- | --- | --- | --- | --- |
| with up to three faults of 17 kinds, each within a second of a retirement, mostly on its owner | 60 | 121 | 999 | 320 |
| with the search's own schedules | 4 | 34 | 41 | 11 |
| begun by release 0.3.0, on disks in memory | 9 | 4 | 87 | 89 |
| closures reported by both robots, or up to 80 s late, and so on retired path | 5 | 0 | 124 | 68 |
| a quarter of the closures 3 to 14 sigmas off | 3 | 0 | 85 | 49 |
| one false or loose prior, with surveys only in the last fifth | 3 | 0 | 70 | 23 |
| a moved tag, twin tags, slips | 3 | 0 | 85 | 35 |
| `lost-start`, `tight-closures`, `underfold`, `levels` and `deep`, with 4 robots for 300 s | 5 | 0 | 360 | 328 |

Of these 92 runs, with 9,538 answers compared, 83 passed. Five gave the finds below, but for the two losses. In one, a `protection_m` was 1 mm too
small, which was known. In two, `/v1/robots` lacked a robot that died at the upgrade, since 0.3.0 never said where its robots were. One was our check's
mistake: only the robot's `start` had been heard. No run counted anything twice, or took over 30 s to settle.

## Finds

| find | how it showed | state |
| --- | --- | --- |
| a retired closure's force was wrong, since a raw closure that waited for an absent robot still pulled beside it | a pose 1.6 mrad off, and 0.5 once settled | mended |
| a driving robot answered from stale conditionals | its poses were up to 11.6 mm or 1.4 mrad off, for about 10 s, in 4 of 5 shifts with no fault. Three of them had 23 bad answers in 618, and none without that shortcut | mended |
| a sum with retired path came before its owner's records | the listener dropped closures that it had in use, in 11 of 12 contacts, and once 193 measurements of path. With retiring off, 0 of 18 contacts lost anything | partly mended by sealing those sums. Of 7 fresh contacts, 5 lost something before and 1 does now |
| the records that follow a closure's retirement came before its sum | the listener dropped 3 or 4 closures in 2 of 4 contacts, and none with retiring off | mended. The next pin was new, so keeping a pin's old conditional could not help. Its conditional reached back over released pins and put them out of the chain. At first it waited only if the belief then used more, so as many closures on new pins displaced the old ones. Now it waits whenever that keeps a closure and costs no path |
| a robot rejects its newest step, which is true, for under a second | `/v1/pose` has 0.62 to 0.98 of the batch's sigma. It happens with retiring off too | [mended](where-is-everyone.md#what-contradicts-the-last-solve) |
| a peer's survey comes ahead of its path | `peer_age_s` is 14 s for evidence that is 3 s old | mended. No age is less than the time since that peer's count of measurements last changed, and a record of one had been withdrawn in the same step. Arrivals are now counted |
| in `deep`, eight raw closures name a peer's first poses | a settled pose among them is 7.9 mm and 1.8 mrad off, with no fault, and just as far with retiring off | mended: [drift was taken for twin tags](bugs/bug-drift-taken-for-a-twin.md) |

The third and fourth are real losses if the contact ends there. When we killed the owner at that moment and dropped its datagrams in flight, both survivors
said "settled" without two closures that they had used before.

## What we learnt about testing it

- **Faults timed at a retirement found neither loss.** The window is a few datagrams wide, and a kill alone lets those in flight arrive. Comparing each
  answer's evidence with the one before found the first. `contact.moments`, which hands over one record or sum at a time, then showed it in 6 seeds of 6, at 3 s
  each. Run that first on any change that withdraws records, with sums first and with sums last.
- **The stale conditionals were common, yet one timed run in 60 met them,** because spot checks follow repairs. Audit a driving fleet every few seconds.
- **We first blamed those on retiring path,** since we looked just after it. The same error came with either kind of retiring off.
- **Closures hardly retire with 40 to 60 m of tunnel a robot and 100 s.** We went to 60 or 90 m in all. In `levels`, 22 of 261 that were asked about again retired
  in 300 s, so closures in 3D are thinly tested.
- Two slightly false closures retired into terms. With retiring off both were believed too.

We did not run real processes, folders on disk, or more than four driving robots.

**Tests.** `tests/engines/clustered/fleet/test_retiring_in_part.py`, and `test_answers_while_driving.py` and `test_settled_in_deep.py` in `tests/virtual/`.
