# A closure's term needs the peer's path

**The problem.** A closure's term is a force that was made from two paths. Its owner sent it once both were shared, and it named no need after that.
A robot that held it without the peer's path felt the force, and the tags that this path would have held gave way. Two cases showed it. A robot in
catch-up was 12 mm off before the last sum came. A late joiner that had lost its archive took its sealed terms back from its notes, and was 34 mm off and "settled".

| option | result |
| --- | --- |
| keep the need, and let the term go to its place's boundary | Both cases pass, but frozen case 920147 loses path. A boundary is believed whole, so one late peer takes all its joints out |
| a third side in every sum, or one boundary for each neighbouring sum | It needs a new stored format for sums, and a reader for the old one |
| flood such terms as records | In `underfold` 9% of closures cross from one sum to another, which would be 900 more records a minute at 400 robots |
| **a separator sum for each pair of sums** | The same grain as one boundary for each neighbour, in today's format: it is an ordinary sum with only a boundary side |

**What was built.** The term always names a seq of the peer's path. If one sum has both paths, its custodian drops the need, as it does for a joint.
Otherwise the term goes to the pair's separator sum, which `sums/separators.py` finds by what its needs lie in. When its two places become one sum, that sum absorbs it.
A term whose peer's path is in no sum is flooded until it is.

A flooded term is judged last, against all that the belief has, so raw path meets its need too. Its owner does not count it as lost while the peer's path is absent.
I first meant it to, as for a joint. But an owner that has only lost its archive would then withdraw the term and ask again, and a dead peer never answers.

**Cost,** for 24 robots of `underfold` and 150 s, in virtual time: 96 of 1,133 closures are in 7 separator sums. Increments go from 300 to 318, and all bytes on the radio from
4.12 to 4.18 MB. Raw records (244) and the worst error (1.0 mm) are the same. The change in CPU is below the noise between two runs.

**Limits.** A separator sum is believed whole. If its newest increment comes before the path that it needs, its earlier closures are out of the evidence until that path comes.
Terms that earlier releases have summed name no peer, and stay as they are.

**Tests.** `tests/engines/clustered/fleet/test_force_and_path.py`.

## The force needs the joint that it passes through

A tag was 216 mm off during a catch-up, and 13 mm for a second in schedule 70022. We had listed them apart, and blamed the second on a piece that came before its joint. In both, a closure lay a few poses from a cut.
Its η reached the tags beyond by way of the joint, and it named only its own piece. In 70022 its letter simply overtook the joint's.

Each end now names the joint instead, if a sigma of force turns that joint by 0.07 mrad, which is the promotion rule's figure (`closures/needs.py`). A joint needs the path on both sides, so one seq still does, and no
letter is longer. A list of all the window's terms would have broken the counts of closures, which go by needs. Promoting such closures would keep those beside a sealed joint raw for good.
For 16 robots of `underfold` and 150 s, on three seeds, it made 1 or 2 more sums and 1 to 2% more bytes, and no more raw records. The CPU was within the noise.

## Forces follow the belief

The forces on a robot's own poses went by which terms it *held*. But a belief may use a relic, or let a sum give way to another life's term. In two schedules aimed at second lives (80 and 103),
a dead robot's closures were then in the map while their forces came and went with a cache, and a pose moved by 1.2 and 0.4 mm at a restart.
Answers now take their forces from the belief's own choice (`evidence/in_use.py`). That alone mended only 103, because the pins' conditionals carry forces too.
So those go by a choice as well, whenever terms overlap or relics of terms are needed. Otherwise they go by what is held, which costs no choice.
