# The transport after the stop, and in a heal

**Problem.** With 400 real robots, the radio, the disk and HTTP took 592 ms of each robot's CPU after the stop, and 1,582 ms when halves rejoined. Every 80 ms is a second of the settling.
In that heal the tightest cut was busy for 30 s, and nobody knew with what. In a run that was short of cores, a third of the event loop went on offers of sums.

**Method.** A run with `--timeline` now tapes all that its engines send. `python -m benchmarks.radios RUN` plays the tape through 400 exchanges alone, on the run's own links, in virtual time,
and says what every byte was. Robots wake late by a random 30 or 60 ms, as on full cores. No engine reacts to hearing something sooner, and a replay starts only 8 to 18 s before the stop, so its lists of links are fresher than a real fleet's.
Every figure is of one replay. Counts are exact. The CPU is of a busy machine, and is good to a fifth. Times differ by a second or two between like runs.
A *chain* is the same tape on 100 robots in one tunnel of 26 hops, with the heal at one end and a robot with one link at the other.

## The result

`underfold`, seed 60318, taped at ded4f460, with wakes 60 ms late:

| a robot | before | after |
| --- | --- | --- |
| in mid-shift, a second: datagrams; bytes; CPU, ms | 21.0; 6,550; 7.6 | 17.6; 6,330; 6.5 |
| an increment's delay in mid-shift: median, 90%, 99%, s | 1.5, 4.7, 10.3 | 1.6, 4.2, 6.8 |
| after the stop: datagrams; wake-ups; kB; CPU, ms | 476; 110; 149; 219 | 359; 99; 131; 165 |
| holds all, of which the last is sent at 6.4 s: median, 90%, last, s | 11.2, 13.1, 15.0 | 10.3, 12.3, 13.6 |

Another draw of the losses gave 369 datagrams, and 9.9, 11.5 and 13.3 s. Halves that were apart from the start (seed 60411) gain less. The last column is another draw, with deflation too:

| a robot, after halves rejoin | before | after | |
| --- | --- | --- | --- |
| datagrams | 1,275 | 1,196 | 1,191 |
| holds the other half's sums: median, last, s | 20.0, 41.0 | 16.5, 32.0 | 17.0, 31.0 |
| holds all: median, 90%, last, s | 22.6, 26.8, 40.7 | 22.2, 26.6, 37.3 | 21.7, 26.7, 36.6 |
| the tightest link is busy, s | 26.2 | 27.4 | 27.7 |

That link carries a little more, as sums that go first are followed by more increments. The last robot is another one, far from the heal.

**The aims of 200 ms, 3.5 kB a second and 18 s for halves are missed,** and the last two can't be met by the transport. In mid-shift the engines' own bodies and letters are 3.5 kB a second.

## What crosses the tightest cut

It was never the cut that healed. In all four tapes, of two seeds, it was one link, into one to three robots, which need everything that the other half made and all that follows the stop.

| halves, seed 60411, kB | |
| --- | --- |
| whole sums and differences, of which accounts are a quarter | 137 |
| later increments, and the heads of all those | 28 |
| conditionals | 45 |
| states | 27 |
| chapters and priors | 25 |
| records' heads | 19 |
| lists of links | 11 |
| names and offers, to open the session | 8 |
| framing | 22 |
| lost | 19 |
| held already | 2 |
| all, which is 27.4 s of the link | 343 |

So the bodies alone need 20 s, and 22 with the link's loss and the least framing. "Held already" had been put at a sixth, but that counted the whole of any difference that began before the held version. Those are 14 kB here, and mostly new.
A robot with an empty disk and one link is no different. It fetches the archive of hour 4 in 119.5 s, with the link 99% busy and bodies 81% of that. It now has the sums at 72 s, where it had them at 120.

## What each change gains

| change | measured on | gain |
| --- | --- | --- |
| In a group of over 24, offers and digests keep to the spine. A robot that lacks 12 kB asks the others to offer too. Leaves nap 0.25 s and acknowledge later | connected | 525 datagrams to 420, and 0.5 s slower |
| Sums that were asked for go before records | chain | all the sums at 24.5 s, not 32.5, and everything at 33.1, not 32.2 |
| What a tree has missed is offered along that tree, and is sent on if it brings few versions | a tunnel of 15 hops; connected | 10.1 s to 1.2; a tail of 21.8 s to 12.2 |
| A short answer goes on unasked to followers that are ready for it | connected | 14.7 datagrams of asks to 6.0 |
| A robot that wakes late hands its links more at once | chain, 100 ms late | 41.9 s to 37.0 |
| Datagrams of a backlog's small records are deflated | chain | 9 kB off the last link. It gains only where chapters and priors cross |
| In a large group, a lost link is listed at once only if it carried a tenth of the sources | connected | 5.2 lists a second to 3.1 on one tape, and 5.3 to 4.7 on another. The replays are too short to be sure |
| No copies of datagrams in a large group's mid-shift, where a link that flaps passed for a lossy one | connected | 0.8 datagrams and 220 B a second |
| The chores keep what is lacking and who is absent, and thinning waits after the stop | samples of real robots | they had been 8% and 6% of the event loop. Not measured again |
| Asks over a bridge go three times as far ahead | chain | none by itself. With the first two rows and the late wakes, a latecomer's link went from 81% busy to 96% |

**The fault that mattered most was found by accident.** Several replays ended 6 to 12 s after their tightest link had gone idle, and I first blamed the knob that I had just turned.
A log of every part showed one difference crossing the mine at 0.8 s a hop. A robot got it by asking, so did not push it, and meant to offer it. Then the next increment came, was pushed, and cancelled the offer.
Each follower saw a gap, took it for a lost datagram, and waited out its grace before it asked. An earlier trial with rarer offers had taken 27.8 s on idle links, probably for this.

**A late wake left the link idle.** A robot handed over only what would last its nap. On full cores that cost the one link that mattered a fifth of its time.

## What lost

| trial | result |
| --- | --- |
| [A backbone](backbone.patch): links cost more the higher their ends' hashes, so that all trees use the same third of the robots | 15 datagrams a second in place of 20, and 370 in place of 420 after the stop. But paths are a quarter longer, one robot feeds 20 others, and the last held all at 15.8 s, not 12.8 |
| The same, with relays that nap 0.125 s | no fewer datagrams, and 19.8 s. The fault above may have caused both tails |
| The backbone again, after all the changes | In mid-shift 13.6 datagrams in place of 17.6, and 4.5 ms in place of 6.5. After the stop 290 in place of 359, but the median robot holds all 1.3 s later, and the last 1 s. It would pay where mid-shift CPU matters more than settling |
| [Feeders shared out](feeders-shared-out.patch), so that no link brings over 45% of the sources | On paper it halves the worst load on the way to nine robots in ten. Delays went from 2.6 s to 2.4, for 12% more datagrams |
| [A heal's backlog pushed down the trees](backlog-down-trees.patch) | The last link filled 3 s sooner, and then carried as much twice, as pushes and asks crossed. With 400 robots: the same 31 s, and 1,400 datagrams in place of 1,080 |
| The same with long queues, and hardly any asks | 34.9 s in place of 32.4 |
| The same for records alone | 0.4 s, which is noise |
| Lags of up to 12 versions served as the original increments | 13.3 s in place of 12.4, and 37% more parts in a heal. An earlier trial had gained, probably by hiding the fault above |
| Rarer offers over spare links, and later acknowledgements within a burst | 5% fewer datagrams, and 1.3 s slower |
| Thinning a quarter as often | Not taken. It would save about 1 ms a second, but a sum would have 180 differences, and an ask names only 128 |

The backbone's patch is against 6f35e782, and the other two against 27df94a8. They are rough.

I twice took the flood to be bound by its trunk links, and it is bound by its hops. A push takes 0.2 s a hop on full cores, an offer with its ask 0.35, and in a heal 0.5. The mine is 33 hops across.

## What stands in the way

- **The cost of waking.** In real robots a wake-up costs about 0.45 ms before it does anything, and a datagram 0.2 ms between its two ends, from cold caches. The rest of the profile is flat.
  Longer naps cost as much time in hops as they save in CPU. Forwarding without decoding would leave both costs, so it was not built.
- **The front of a heal.** A robot with one link that is 20 hops from the heal has that link half idle for its first 10 s. Pushing would cure that, if an ask could be told from one that a push has already answered.
- **The bytes.** Each 11 kB of bodies is a second. Only a coarser first version of a sum, or fewer conditionals, would bring these halves under 25 s. One of 20 fragments lacks nearly twice as much, and was not replayed.
- The relays were not changed. By a count of their calls they take about 2% of the machine after the stop.
