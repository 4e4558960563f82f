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
- **A few kinds of fault a seed**, not all 22, so that one kind can strike twice.
- **Many tiny mines.** A schedule cost 1.5 s of CPU when shifts were 8 to 25 s.
- **Cases are data.** A seed only draws a world and its episodes. Those that once failed are kept in
  `tests/virtual/known_cases.json`, so the generators can change.
- **Four sizes of shift**, because tiny mines never reach custody: short (10 in 16), long (4), strung out over
  several hops (1.4) and crowded with tags (0.6). A schedule costs about 4 s of CPU, and a crowded one 25. Line
  coverage of 135 seeds showed that no sum ever filled up or was thinned, which is why there are crowded ones.
  It also showed that the wrapper which watches engines hid their relative differences from the exchange.
  Trusted closures and a robot's closures to itself are still never drawn.
- **Half the schedules mix deaths with lost disks,** and a robot often restarts alone, where nobody can tell it
  what it has forgotten.

| check | how |
| --- | --- |
| counted twice | each covariance against the batch's. An engine that counts twice still reports tidy ranges |
| lost | what a robot has had in its evidence, and no owner can issue again, is still there at the end |
| false "settled" | every 2 s, against what robots in steady reach had acknowledged 6 s before, and the batch |
| queries | one robot's engine has a twin that is never asked, and both must send the same |
| custody | unless a disk has failed, no two sums overlap, and no peer holds a version that its maker hasn't synced |

The twin caught release 0.2's engine in 30 of 34 seeds, though then it compared notes too.

## Does it catch anything?

Nine bugs are planted by patching, in `tests/virtual/test_planted.py`, each on a case that passes without it: an
increment added twice, acknowledging before the sync, a shared survey counted once per robot, a stream's numbers
reused after a wipe, a term added to two sums with no check of overlaps, an owner and a custodian that send
before they sync, a robot that always says "settled", and a query that hurries a piece out.

We expected a custodian that doesn't sync to lose or double something. In 12 aimed power cuts it did neither,
since the owner issues again whatever no sum has. So that rule is checked directly.

## What it found in sums under custody

| symptom | needs | cause, and cure |
| --- | --- | --- |
| a dead owner's measurements go (by reading) | a lost disk, so that two sums overlap | one sum is skipped. Whoever added a term keeps it, and adds it to a new sum |
| 220 sums, and no end | the same | that new sum was spoilt too, and recalled in its turn. A term is tried once until it is believed |
| a joint without its piece (by reading) | the same | a boundary was believed though its own inner side was skipped |
| a step is missing, and "settled" | a lost archive | a term whose needs were lost still counted as shared |
| a closure is missing for good | a wipe, then time alone | an old raw record hid the loss of a sum, so conditionals were not made again |
| a dead robot's prior goes | a death within 7 s of a term | its conditional was replaced by one that needed that term. Such a one now waits |
| every robot loses a prior | a wipe | the robot heard its conditionals before its sums, and withdrew them |
| 25 poses go | an old disk | it outranked the longer piece of its earlier life |
| peers never settle | a wipe, then a kill | own records that lost to a tombstone were still taken to be live |
| every heading has a sigma of 58 mrad | one wheel slip | a conflict's largest turn was applied to the whole frame |

Of two sums that overlap, the larger was believed at first. But a wiped robot that is fed again alone makes the
larger, and has forgotten the terms of the smaller that it kept. So the one with more of *other* owners' wins.

## What is open

At d1f847f, 21 of the 410 or so seeds from 40,000 failed: 14 of the 48 with a moved or twin tag, and 7 of the
rest. Three of the 21 were one crash, in relaxing a frame with no links, since mended. The aim is none in 10,000.

- Moved and twin tags: a settled answer is centimetres to metres off, or a covariance is too tight. One cause has
  been mended since: a sum's anonymous track was one landmark in the solve, and several in the evidence.
- A prior against a survey, one to one, in a corner of a mine with many others. The engine covers both, and the
  audit, which counts anchors over the whole fleet, calls that inflated.
- Own poses just over 1 mrad or 1 cm off, mostly in 3D (the known cases 6379 and 6859), or moved by up to a few
  millimetres by a restart.
- A robot on an old disk that is not fed again may answer too tightly (known case 6955).
- Not traced: a settled landmark 38 mm off with no priors (seed 40089), an answer without its own prior (40403)
  or with a pose outside its evidence (30268), and 216 measurements lost (40187).
- If a robot that has lost its disk makes two sums overlap and dies before it can mend that, what only it could
  have issued again is lost. Keeping each term on a second robot would be the next step.

## What it found in release 0.2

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

### Its false alarms, and blind spots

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
