# What each robot must still say after the stop

**The problem.** Every robot hears every increment and record, and the last robot hears them through one link. A trace
of a 15-minute `underfold` run (38.2 s) showed that after the stop each robot published 2.5 increments of 250 B in all,
spread over 15 s, and 2.1 records of its state. We had reckoned with one of each.

## Closures ride with their piece

A piece has about six closures. They were asked about when it was issued, heard at the next piece, and summed with that.
So each left a hole in the piece's ranges, filled it 15 s later, and named rows that the piece had named already.

| option | outcome |
| --- | --- |
| The custodian waits a fixed time for more | Not built. It can't know whether more is coming, so every small fleet would pay the wait. |
| The owner adds the closures' terms into the piece's before it leaves | Built (6d432fc), and wrong. A force is right for the sum, not for one piece: on a weak 3D row it bent the piece's layout, so the custodian refused it as a clash. A small 3D fleet promoted 97 closures, where it had 51. |
| **The owner holds the piece until its closures are answered, 3 s at most, and sends both** | Chosen. They arrive together, and the custodian makes one increment. The closures' term names the piece as a need, so it is never taken alone. |

| `underfold`, for each robot | before | after |
| --- | --- | --- |
| 16 robots in virtual time: bytes of increments a minute | 560 | 477 |
| the same, after the stop | 138 | 92 |
| 400 robots, 420 s: increments after the stop | 2.0 | 1.3 |
| the same: the last is published at, s | 15 to 20 | 6 to 9 |

The 16-robot figures are of the second option. The two runs of 400 differ in other commits too. It costs up to 3 s of staleness.

## One record of state

A robot said that it was done in one record, and marked its log in another. Now each life has one span for both, which
no later life overwrites, so the mark keeps its use. It is 11 B.

`Done` had counted the owner's measurements and pins. A conditional covers no measurement, so a robot could call itself settled
while one was on its way, and a promoted closure waited for it. `Done` now has a checksum of the owner's raw records. A robot
whose asks went unanswered also called itself done, after three tries; now only a peer that keeps saying "later" counts so.

## Raw path that nobody asked for

Twelve runs of raw path, 0.06% of the poses, were behind about half of the 1,176 conditionals in one run: every later closure
on raw path is promoted. Nearly all began at pose 0. Fed alone, those robots summed their first pieces. In the fleet they were
never level with their neighbours in the first seconds, and so never took the look at the map that allows summing. Two others
had a look go wrong in mid-shift, and waited two minutes for the next.

A sum is some robot's verdict that its ground is stiff. So a robot now goes by its own look only where it sees a tag that no
sum holds, or while most of the map is raw, and it no longer waits to be level. A 420 s run then had no raw piece on the
machines that we traced.

**Wrong guess:** that the looks could then go. They fell from 0.7 a minute to 0.1 (7f1c608). But the status gives ages, disputes and
conflicts as of the last solve, so on known ground it stood still. The live page showed that, and the looks came back.

**Rejected:** summing raw path later. It is the general cure, but the closures promoted meanwhile would stay, and the record
could be withdrawn only once the sum had been seen.

## A custodian that takes nothing

At 12 times real speed on 200 cores, some custodians fell minutes behind. Their owners flooded each term after 18 s, and went on
addressing the same sum: 134 robots had up to 64 terms flooded each, and comparing those for clashes was a tenth of all CPU.
A sum that has let a term be flooded is now treated as out of reach, so the next piece opens or joins another.

## A link that nobody was told of

In `200m`, a group of 54 settled in 21 s with a floor of 7, and called itself settled too early. One robot had lost its only
link 2 s before the stop, and gained another at the stop. Its new neighbour still saw a way to it over the dead link, judged the
gain minor, and held its list for the 18 s that minor news waits among 54 robots. Among 400 that is 133 s. An unlisted link is
now judged afresh, by the listed links alone, whenever the routes change.
