# One word after the stop, and fewer on the way

Every robot must hear every state, so each one that is flooded costs 400 deliveries. The figures are from two traced runs of 400 real robots (`underfold`, 240 s, seed 60318), before and after.
The second also had other changes, such as the announced stop, so the counts are these changes' own and the times are not.

| | before | after |
| --- | --- | --- |
| states that take back `Done`, after the stop | 341 | 4 |
| all states after the stop | 1,158 | 415 |
| letters with marks and trails after the stop | 5,426 | 869 |
| asks to peers over four hops away, in the last minute and after the stop | 215 and 80 | 4 and 0 |
| states a second on the way; their bodies, B a robot-second | 26.3; 1,030 | 7.6; 430 |
| letters with marks, reports and trails on the way, a second; B a robot-second | 53; 38 | 229; 77 |
| the last robot is done, s | 31.7 | 5.9 |

The asks are [another entry](distant-false-closures.md).

## Why robots took back their `Done`

**Formers.** An increment often overtakes the path that it needs, and a holder then uses the boundary's earlier version. At rest it waited for its turn to flood that, and was busy meanwhile. The path always came first, so nothing was
ever flooded but two more states. Now a holder's turn doesn't begin while the owner of the missing path is in reach and still sending, since all robots wait for that owner anyway. It goes by each boundary's own missing path:
an earlier trial waited for all of them, which would put off a former that is needed for good until the very end. In virtual time that trial alone took a stop from 15.7 s to 11.0, and the tightest cut from 11.4 s to 7.0.

**A term that came after `Done`.** With that mended, the second run had 736 solves for 400 robots. It looked as if robots were solving while evidence was on its way, but each had held all that the words named.
Three robots had answered an ask, said `Done`, and got the asker's term 3 to 4 s later. Its force changed their conditionals, and the new ones arrived while the fleet was solving.
Now a robot that has been asked about a pose beside one of its conditionals is not done until that term has come, or its owner is done, or 8 s have passed (`closures/expected.py`).
Waiting for every ask's term would be simpler, but would put off nearly every `Done`.

**A drag that only the last solve shows** did the same in the first run. [Its limit](dragged-closures.md) is now a little wider in a large fleet.

## The last mark

A paused robot floods its newest mark only when it is done, and had given it to each of its neighbours meanwhile, once for every term. It now rides in the letter that takes the trail to two of them.

## On the way

A robot flooded a state with each piece. Most of it is the report of where it is, and the rest is a mark.

| option | result |
| --- | --- |
| Flood one every two minutes, and give the rest to two neighbours | Tried by replay: 8,085 B and 87 items a robot-second became 6,632 and 65. But distant poses are two minutes old, and so are those of most neighbours |
| `Done`, marks and ages as one table, sent as differences | Reasoned. `Done` is 14 B of a state's 57, and the report can't be a difference, since a holder may have missed the last. It would save the records' heads, 5 kB of 100 at a stop, for a second way of flooding |
| States riding in increments | Reasoned. The bytes are the same, and a composed difference would have to carry the newest of each robot |
| The report in a record of its own, behind `Done` | Reasoned. A robot isn't settled without it, so one behind a thin link gains nothing, and all file 400 more records |
| No steady pose at a stop | Reasoned. It saves 9 kB, or 0.7 s of a link, but brings back [a wrong answer](bugs/bug-path-outruns-its-report.md) |
| **Flood every second or third, and give the rest to all neighbours** | Built, for over 100 robots in reach |

The gap is a fifth of a second for each robot in reach, and 50 s at most. A robot floods with the last piece that falls within it, so a report is fresh when it leaves. Robots that began together take turns from their first.
So distant vehicles are up to about 50 s old, and neighbours as fresh as before. Sums are not affected, and nor is `peer_age_s`.

If a robot leaves or starts again, one of its neighbours floods its last report as [hearsay](hearsay.md), and withdraws that when the robot has flooded a newer one.
Since there are fewer reports, each has room for the newest pose beside the steady one, which fleets of over 32 had gone without. Between 33 and 100 robots that costs up to 130 B a robot-second.

A robot that gets raw path speaks if it has been silent for 30 s, for the sake of [unsealing](../src/driftmap/engines/clustered/recovery/unsealing.py). With gaps of 45 s that would have brought back up to 13 records a second, so the gap counts as its round.

**Lost disks.** Distant robots now know an older mark. The fault search ran with every fleet counted as large: 50 schedules of `second-lives`, 20 of `new-drives` and 30 of `clocks`.
Two failed, both by a protection level in a local frame, which no state bears on. The one that was tried fails without these changes too.

## What is left at a stop

By a replay of the second run, the tightest cut carries 102 kB, or 8.2 s. Increments are 39 kB with their heads, states 28, conditionals 8, joined sums 5, and framing and loss 14.

- Of 102 conditionals after the first run's stop, 88 were old ones under new forces. One is already kept unless it moves by 1/256 of a sigma, and a prior's lever leaves no room to loosen that.
- Only four closures were promoted after the stop, so the ends of paths are no longer a cause.
- `Done` could leave once a robot's terms are addressed, about a second sooner. Sums now arrive later than states, so it would gain nothing at a plain stop. [In a heal it does](last-word.md).
- A latecomer that has met its peers before is done long before its download ends: at 2.5 s of 19.7, in a virtual run with slow links. One that has never met them reads their letters only once it is in sync.

**Tests.** `test_old_boundaries.py`, `test_rounds_at_rest.py`, `test_traffic.py` and `test_large_fleets_states.py`, in `tests/engines/clustered/fleet`.
