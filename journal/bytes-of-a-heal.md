# What a heal must carry, early in a shift and at its end

**Problem.** Halves of 400 real robots that had been apart from the start took 36.7 s to settle (seed 64219, e6bb9a72), and the promise is 30. The brief's own shift ends with such a heal, but in hour 8, and nobody had seen one.

**Method.** The run's tape was [replayed](exchange-at-the-stop.md) through 400 exchanges, in virtual time, with wakes 30 ms late. A replay takes five minutes, so nearly every figure is one draw, and like draws differ by about half a second.
An *old heal* is that tape without the records that only a young map has, and with the closures that the world makes in the last five minutes of hour 8, on the same links. Their asks and answers are modelled, and so is each owner's last word.
Its sums are still the young map's 101 kB. **It is a model.** [The one real run of hour 8](borrowed-machines.md#the-whole-shift-on-fifty-machines) had none of these changes.

## The young heal had two critical paths

| | s |
| --- | --- |
| the last robot has agreed its closures; all but four have then solved | 23.2; 31 |
| the four behind the thinnest links have everything | 36.2 |

The first was a fault. A robot left a stranger's letters unread until it was in sync, in case that stranger held another log of its id. So each false closure across the cut waited for its peer's whole download.
But the names of all lives go ahead of everything else on every link. A robot that has heard of no other life of its id now answers at once. One that has restarted still waits, for those that its new life has not met.

The second is 317 kB over one link. Whole sums are 101 kB of that, conditionals 44, states 29, records' heads 19, later increments and differences 37, chapters and priors 24, and sums that were partly held already 10.

## Hour 8 is another heal

A scattered closure names any earlier visitor of its tunnel. After 15 minutes that robot is still near. After 8 hours it is anywhere within kilometres. These are from the world alone, for seeds 1 to 3:

| closures that wait across the cut | after 15 minutes | after 8 hours |
| --- | --- | --- |
| closures; pairs of robots | 1,600 to 2,000; 430 to 550 | 5,000 to 5,800; 2,500 to 3,100 |
| robots with a true one | 35 to 40 | 230 to 295 |
| hops to its peer: median, most | 2, 4 | 6, 22 |

On those seeds 5 to 23 robots can be cut off from the middle of the mine by one link. Priors, chapters and nearly all conditionals are long since everywhere, which spares about 90 kB. The closures bring it back: their terms are about 1,350 increments, of 76 kB.
An ask about a pose that is hours old takes 13 ms to answer, so the cores are no concern. In the old heal the last answer comes at 16 s, and the last robot holds everything at 27 s. A solve follows.

**Joins are a large part of a mature difference.** Joining floods the smaller sum again with its accounts, which reach 63 kB by hour 6. On that disk, differences that absorb a sum took 13 to 155 kB in each five minutes, and single ones up to 19 kB.
In another run's third hour they took 35 to 93 kB. There, five minutes of the whole group came to 148 kB as one difference for each sum, so the model's 101 kB for a half is on the safe side.

## What each change gains

| change | gain by itself |
| --- | --- |
| A robot's only life answers strangers at once | It takes the first critical path away. A test shows the answer during a stalled download, and with all these changes the same 400 real robots took 33.4 s for 36.7 (aa5b93df, one run, untraced where the first was traced). The floor for what was sent was still 26.5 s |
| A `Done` that awaits an absent peer is not taken back when that peer returns, since every holder sees that it is out of date | One state fewer for each such robot. In hour 8 that is about 320 states, or 21 kB, if none is replaced on its way. Counted, and not timed |
| A waiting list of links takes only its own room ahead of the sums. It had let all records go first, so states that were about to be replaced took a quarter of the narrowest cut | The old heal without its closures' terms: 25.2 s to 24.5 |
| After the stop, offers follow each other after one nap, and not three | The sums are about 1 s sooner at the 17th hop. With the last row, 25.2 and 25.3 s became 24.0 and 24.4, though each of those two runs had one of the losing changes below too |
| For ten minutes after a third of a large group has left, sums of over 1 kB that it took along are not joined | Not measured on old sums, which no short run has. By the figures above, about 1 to 4 s of a link. Fleets of up to 32 are not affected |
| A join lists no author that the host has already | A third of all names on the disk of hour 6, or 120 kB of an empty disk's fetch |

The third row has a price. Keepers' copies get only the room that is left, and the slowest now takes 11 to 19 s in a heal, where it took 6 or 7.

The rule for joins was tried on 16 robots in virtual time, counted as a large group. These are the bytes of sums that the halves lack of each other, in one run each. I first held back every sum, and chose the 1 kB after seeing the second column.

| the halves part | no rule | every sum waits | those over 1 kB |
| --- | --- | --- | --- |
| at second 40, among the first small sums | 9,483 | 11,422 | 9,483 |
| 25 s after an earlier split of 4 minutes | 10,248 | 9,459 | 9,882 |

## What lost

| trial, on the old heal | result |
| --- | --- |
| No `Done` at all while the awaited peer may be about to return | 0.6 s less on the tightest link, but a stop with a dead robot would wait 2 s longer |
| Asks in one order for 30 s, fewer of them at once, and sooner offers off the spine | 15% more sums at the last link by second 11, and at the end 0.3 s, which is noise |
| A custodian adds closures only every 3 s | 45 kB of increments for 76, but the last answer is in a sum at 20.0 s, not 17.6. The end was the same: 26.9 s for 27.0. Long queues join increments anyway |
| An owner sends its closures' terms only when it has all its answers | 26.4 s for 27.0. Not taken: a peer with a conditional waits only 8 s for such a term |
| The sum with the longer accounts is the host of a join | On the disk of hour 6 it would have spared 15% of the bytes of places' joins, and 4% of separators' |

I expected the flood to have many links' worth of room until the last one. It has not. Four hops from the heal there is a neck of four links, and the robots behind it each fetch their own copy of most things. So the whole far side gets about one and a half links' worth, 0.45 s later for each hop.

## The floor

A robot with one link gets 11 kB of bodies a second, and the first of the other half's sums reaches the 17th hop after 5 s.

| heal | bodies, kB | floor with that front, s |
| --- | --- | --- |
| young halves | 254 | 28, and then a solve |
| young, in 20 fragments | about 450, by the share of the fleet that is away | about 45 |
| halves in hour 8, by the model | about 230 | 26, and then a solve |

So 24 s is out of reach for such a robot while every robot must hold every sum, and 20 young fragments can't keep the 30 s. What is left, in order:

1. A robot that gets a difference which overlaps its own version loses that boundary, and passes the overlap on. Subtracting the two would save 10 kB on the last link.
2. η has about 9 bits a row however old the map, where an old map needs far fewer. That is a fifth of a difference, and needs a new stored format.
3. Necks could carry each sum once, if the robots behind them agreed who fetches which.
