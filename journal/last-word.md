# The last word of a heal

**Problem.** In [the whole shift of 400 robots](borrowed-machines.md#the-whole-shift-on-fifty-machines) the radio was nearly quiet after 20 s, and yet no robot settled before 27.7 s.
Something small came late, and every robot waited for it. [The model of that heal](bytes-of-a-heal.md) has no engines, so it could not show what, and the run was not traced.

Its report does show the rest. Half of the robots had settled by 31.6 s, and 90% by 32.9. Nearly all of the later ones were on three starved machines, or had restarted in the last 17 minutes, so theirs was the time of a solve and an answer.

**Method.** A small heal with whole engines, in virtual time: `underfold` with 48 robots at 3 m/s and a range of 380 m, for 300 s, in halves for the last 120.
For the last 10 s and the heal, the links have 20 kbps, so that a download takes about as long as among 400. Each seed is run once to that point, and forked for every trial. Each robot's reasons for not being done are noted.
Solves take no time here. Each figure is one run, and any change gives another draw of the losses. **Which of these faults held up the real fleet is not known.**

## What came late

1. **Terms that the split had flooded.** A term whose custodian goes out of reach becomes a record, and so does every closure's term that needs it. After the heal they went into sums in rounds, since each waits for its owner to see the one before, behind its download.
   A flooded term is also sent again at gaps that double up to 30 s. Each arrival withdraws a record, which changes its owner's `Done`. On seed 2 the last did so at 28.5 s, when every download had ended by 25.8. None of it added any evidence.
2. **Custody.** A custodian hands its sum to an owner that is over two hops away, and the owner of a closure that has waited five minutes usually is. Nobody can then add to that sum until the increment has reached the successor, which may be fetching for 20 s more.
3. **`Done` waited for the robot's own increments,** which are last in every queue unless their custodian is near. It had been [put aside as gaining nothing](fewer-states.md), which is true of a plain stop.
4. **Stale receipts.** A robot that solved in mid-download found measurements lacking. Once in sync it took back its `Done`, waited up to 4 s for its turn to flood receipts, looked again, and found nothing to do.
5. A `Done` that awaits a peer who has returned is out of date, but still told the ends of its closures that no term was coming. I found this by reading, and did not time it.

## What was done

While a fleet of over 32 is at rest, custody and flooded terms stay where they are. That ends when any robot's state is two minutes later than at the pause, so a parked robot in a working fleet tidies up as before. It is not a timer, which would unsettle a fleet at rest for no reason.
A robot says `Done` from 2 s after its pause, even with terms on their way. The word counts them, so nobody settles without them. Not sooner, since a late post looks like a pause. Receipts are looked at afresh before a robot waits for its turn.

| seconds until settled: median, last | seed 1 | seed 2 | the last `Done`, on each |
| --- | --- | --- | --- |
| before | 16.0, 23.0 | 29.0, 30.0 | 15.8, 28.7 |
| 2 and 3 mended, with `Done` at once | 16.2, 19.8 | 22.0, 31.5 | 13.4, 22.0 |
| all five | 14.5, 22.8 | 19.4, 26.5 | 13.2, 19.1 |
| all five, with `Done` after 2 s, as it is now | 13.5, 19.2 | 20.5, 23.8 | 12.8, 20.0 |

In the last two rows the last robot settles within 0.3 s of the end of its own download, which is the floor. The changes were not timed one by one.
The price is records: seed 2 ends with 80 flooded terms, where it had none. Its solve took 36 ms for 43, so they cost nothing that shows. With the rule forced on for fleets of any size, 120 schedules of the fault search had no violation.

## With 400 real robots

One run each, on 32 idle cores, by `python -m benchmarks.full_size run CASE --seed N --set duration_s=D`. The shifts are shorter than the cases' own 900 s, so most of the map was made apart.
The second row has other changes too, among them a cheaper last answer.

| case, seed, shift | commit | settled: median, 90%, last, s | the tightest cut is busy, s | promises |
| --- | --- | --- | --- | --- |
| `halves`, 71529, 305 s | 59651346 | 38.2, 39.9, 41.1 | 33.3 | 4 broken |
| the same | 8b0c41c0 | 27.3, 30.8, **38.3** | 31.7 | 4 broken |
| `one-returns`, 71531, 400 s | 8b0c41c0 | 19.7, 21.2, 21.5 | 7.8 | all held |
| `halves-cut-killed`, 71532, 400 s | 8b0c41c0 | 35.0, 36.0, **36.4** | 28.3 | 4 broken |
| `20-fragments`, 71530, 400 s | 8b0c41c0, 5ba6089a | not measured | | no verdict |

In the halves the fleet no longer waits for its slowest robots, but those still miss the 30 s: their cut alone is busy for longer. With a robot killed, nearly all still settle together and late, so some gate remains there. That run was not traced.

`20-fragments` was stopped twice by my own limit on the run, at 850 and at 585 s. The second run's log shows that the audit had begun at 535 s, and was solving a batch every 10 s for four or five answers each.
So the first was probably still auditing. With 60 robots, for 330 s, the case settled in 18.1 s and kept every promise.

A plain `underfold` of 150 s (seed 70913) had taken 28.5 s, with one cut busy for 24.4. That was no waste after the stop: one robot had been alone from the start until about 5 s before it, and fetched the whole map over one link.

## Wrong guesses, and what lost

- **Restarted robots.** They leave a stranger's letters unread until they are in sync, and eight had restarted. I had the remedy written when the world's links showed that each had been in one group with all 399 since. It was dropped, since it weakens a guard.
- **A thin link.** I expected the first robot to settle to be the last speaker, behind the tightest cut. It has eight links and is next to the heal, and it was early because the watch had already asked it.
- **Lost letters.** A full window waits 18 s for a lost one. The model lost none of 4,500. Its slowest answers come at 16 s because asks queue at the necks until 11 s, and the longest routes take 35 hops each way.
- **Custodians that gather** closures' terms early in a heal, on the model of 400 robots:

| closures are added | increments, kB | the tightest link is busy, s | all hold all: median, last, s |
| --- | --- | --- | --- |
| at once | 76 | 24.1 | 22.1, 27.0 |
| every 4 s until second 13 | 43 | 22.8 | 22.2, 27.0 |
| not before second 11 | 38 | 22.5 | 21.8, 27.1 |
| not before second 13 | 36 | 22.3 | 22.0, 27.2 |

Long queues had been joining those increments already, so the last link is spared only about 20 kB, and then waits for the later ones.

## What still gates everybody

An owner can't issue a closure's term until it holds its peer's path, and a robot with a conditional can't restate that until it holds the term. Either may wait for a download. In the small heal these are now the last words.
