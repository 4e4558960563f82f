# The fault search

**Problem.** A wrong answer after a fault shows only if someone asks the right robot at the right moment, and
compares with a batch solution. With real processes one such schedule takes a minute and can't be repeated.

## Design

- **Real logic on model disks and a model clock.** The robot's two halves, the exchange and the link model are
  the ones that ship. A crash inside a call is an exception raised by the disk, at each point where the disk or a
  peer could tell the difference, so the product has no test switches in it.
- **An episode is a fault with its repair.** Any subset of a schedule is then a valid schedule, and shrinking
  is one greedy pass. The spot checks stay where the full schedule put them, or removing a harmless episode
  would also remove the question that exposed the bug.
- **A few kinds of fault a seed**, not all 18, so that one kind can strike twice.
- **Many tiny mines.** A schedule cost 1.5 s of CPU when shifts were 8 to 25 s.

## Does it catch anything?

Bugs are planted by patching, in `tests/virtual/test_search.py`. Of 20 seeds that pass without them:

| planted | seeds that fail | first sign |
| --- | --- | --- |
| a new version of a message is added to the old one | 10 | a sigma 0.69 of the batch's |
| acknowledging before the sync | 9 | a gap in `seq` after a power loss |
| a shared survey counts once per robot | 14 | a sigma 0.75 of the batch's |
| a wiped robot reuses its stream's numbers | 4 | neighbours hold different evidence |

Checking the evidence lists for overlaps caught none of the four. An engine that counts twice still reports
tidy ranges, so the test of "counted once" that works is the covariance against the batch's.

## What it found

The first 160 seeds gave 38 failures. We expected the disks to be the trouble, but 13 of them needed no fault at
all: varying the mine found more than the faults did.

| symptom | needs | cause |
| --- | --- | --- |
| own poses up to 22 m out, with error bars of centimetres | no prior, and one shared landmark | the hinge's position was read in another frame |
| 6 to 28 mm from batch; under 0.8 mm with pulling off | a pulled closure near a prior or a promoted closure | each ignored the other's hold on the pose; one seed went from 17 to 0.5 mm without priors |
| a restart moves poses by 0.1 to 0.3 mm | nothing else | a repeated force counted as news; a cache outlived a rejection |
| `KeyError` | an old disk, then a power loss | a record was replaced under the piece that named it |
| closures wait for ever | an old disk, not fed again | a longer record from the earlier life kept the stretch from being cut |
| a restart rejects three good closures | tight closures | judging all claims at once differed from judging them as they came |

After those were fixed, 2,000 seeds gave 25 failures. After a further round, at commit 16da959, the first
1,401 gave 2.

One bug came from writing the disk model and not from running it: a batch that a kill left unsynced was found
at the restart, acknowledged as a repeat, and lost to the next power cut (130 acknowledged, 115 left). The search
could not reach that, because its feed added new measurements to each retry, which forced a sync. It now retries
a batch unchanged, and follows some crashes with a power cut.

## False alarms, and blind spots

- Replay delivered datagrams across a split, some of which had been lost the first time. Those are news, and 3
  of 400 seeds rightly changed their belief. The check now replays within connected groups only.
- The record of acknowledgements had no row for a wipe, so measurements fed again looked old, and a true
  `peer_age_s` was called false.
- A robot that never gets its measurements back was failed for not giving its poses. That is the stated cost of
  a destroyed disk, and is now excused for such robots alone.
- Shifts of 25 s end before a robot has published twice. Making one in eight 80 s long costs 9.8 s of CPU
  each, and 8 of the first 150 such seeds failed, where 5 of 500 short ones did.
- The mines are too small for a robot to fold old messages into sums. With folding forced on from 4 claims,
  1 of 130 seeds gained a failure: two neighbours 2 mm apart on a landmark.
- They are also too short to be floppy. A sweep of `straight` (2.4 km, tied at the portal) was more than 1 cm
  from the batch solution in 92 of 100 runs, with no fault but one cut-off robot. On two seeds, 23 and 47 mm fell to 14 and 9 with
  pulling off, and to 3 and 4 with finer rounding as well.
