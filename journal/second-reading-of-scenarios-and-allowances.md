# A second reading of the scenarios, the audit's allowances and the promises

The reader was a model that wrote none of this. It read the changes from 5695e51d to 59651346 that no other reading had covered, and asked of each whether a judge, a scenario or a promise had become easier.
Where it could, it spoiled an answer on purpose, or set the old code beside the new.

**Three had,** and all three are put right. One test excused more than it had to.

## What was eased

| change | what was run | verdict |
| --- | --- | --- |
| The audit allows wide error bars after a narrow vote among a tag's rotations (29752575) | We widened a robot's own answers by 2 to 1,000 times, in ten cases. The promise has that conflict only where no other surveyed tag is in the frame, but the audit did not ask. In 3D with two tags and no conflict, **100 and 1,000 times passed**. Without the allowance, twice fails | **Refused, and agreed after a change** (67f86ef9), which counts the tags of each frame. A true narrow vote passes at 5 times its width, and fails at 20 |
| `dense-closures` has 10,000 closures a minute for 30 s, where it had 1,200 for 120 s (6cb1669c) | We counted the pairs of robots that have closures, on three seeds. Of 66, there were **6 to 13, where there had been 35 to 43**. The figure of the three failures had its robots drive in pairs, so it had six ladders, and no closure between them | **Refused.** The brief's failure is dense *cycles*. The mine is now 100 m long, which gives 25 to 46 pairs on 20 seeds, and the figure's is 40 m, with 24 to 33. All five promises held in its 20 runs and in three others, at the first try. It costs 7.9 s of CPU a robot, for 5.4. It also flatters us less: `loopy` covers 67% of the truth in so short a mine, where it covered 25% |
| A true closure to a distant robot may be rejected, if that robot would have had to move at over 20 m/s | An [earlier reading](second-reading-of-drives-and-states.md) accepted it for speed. But it stood on the page of limits "that no design could lift", and release 0.6.0 kept those closures. `limits.md` has no proof for it | **Refused as a limit.** The promise is again that of 0.6.0, and the rule is a known issue |
| The test of quick answers skips the width while a peer's news is unsolved (c6f908cc) | On its three seeds and 13 fresh ones, it skipped 74 of 1,433 comparisons. Four of those were narrower than the solve, down to 0.03 times. In each, that news had brought a dispute or a conflict, which the manual allows | **Agreed after a change.** It now excuses only a disputed tag or a conflict. Its stretches are at most a second long, so longer ones rest on [the outside check](outsiders-check.md) |

## What was not

| change | what was read or run | verdict |
| --- | --- | --- |
| The rest of `world` | For all 17 built-in scenarios and one fresh seed, old and new code made the first 6,000 measurements of three robots, 3,000 link events and all faults. The other 16 are equal to the byte | Agreed. Every new setting is off by default |
| `audit/auditor.py` | Read. A second start now takes the robot's whole path, and is still kept only if it costs less. Rotations enter the batch as the evidence lists them, and an answer that overlooks one is a fault | Agreed. The audit shares `prior_of` with the robots, so only the outside check's own solver tests that formula. No judge asks whether the right rotations were rejected, beyond the truth's coverage |
| One rule for false measurements (8f40a5fe) | We set the old table beside the new page. All 25 rows are there, two of them stricter, and one is new. The page says that each is still promised. The rule adds one sensor's stretch as a mistake, and a bound of six to seven sigma | Agreed. It promises more |
| The steered clock's limits were loosened three times (4f0c5b54, fe73a563, 6cc87069) | Read. No judge reads a lag, the settling is in real time, and lag makes ages and staleness worse. A feed that ends late does move the settling's zero, which `--real-time` prevents. The whole shift had ten minutes of that | Agreed. But the manual put the price at 3 s of staleness, where that shift's p99 was 168 s, and one machine in 16 may be 4 minutes behind. It now says so |
| Doubted covariances are proved together (f1070983) | Read. Leaving closures out can only widen a covariance. For 452 poses of three fresh worlds, one of them in 3D, the bound's sigma was at least 0.999997 of the plain solver's | Agreed. It was not run on many machines |
| The budget's lines for memory follow the new packages | The five old lines came to 1,756 kB, and the ten new ones to 1,702. But the lines that may *grow* were 32 kB of that, and are now 335 | Agreed, since each has a ceiling and a reason. Slow growth in `identity`, `peers` or `sensors` would now show later |
| A sealed sum now joins its place while a robot is away, and its test says so | Read. The new test also holds that the absent robot loses nothing, and the old rule is kept for an earlier life's sum | Agreed |
| Two seeds of a faint move and one of a dead end left their marked tests | Read. They pass in unmarked tests, and other seeds that fail took their places | Agreed |

## Later changes

| change | what was read or run | verdict |
| --- | --- | --- |
| A further shift on many machines (fd7dd510) | Each machine compared only its own robots' new logs with its old ones. We gave two robots on two machines each other's logs of the day before. One machine refuses that. Two took it, **counted it twice,** and a tag's sigma fell from 15.2 to 11.1 mm, with every promise called held | **Mended,** with a test that failed first. Each machine now compares the whole input, so it reads all of a recording once |
| The audit excuses a true survey that only one false one contradicts | Read. The two worlds do give the same logs. But it also excused frames with a position fix, or with a survey of a whole pose, where something can decide | **Agreed after a change** (1f857172), which leaves those out. That robots reject both is a known issue |
| A camera's roll on a straight drive is a limit (ba303eab) | Read. Its test builds two mines whose logs are equal to 10⁻⁹, and 0.6.0 had the same limit | Agreed |
| So is a move that one look shows | Read. 0.6.0 had that exception too, and no solver can tell which place is right | Agreed, with a reservation. Error bars *could* cover both places, at the price of widening a tag after any last false look. So that part is a choice |
| Every test that lost or changed a line, up to b948ae95 | Read. Marks were only removed, and no limit or seed was changed | Agreed |

## As a user

A drawn mine of our own, a table of surveys and a vehicle with keyframes went through the manual's steps. The drawing and the scenario gave the same result or a clear refusal in 74 forms of saving them, and the table in 69 of 72.

- **A drawn radio broke the chain.** With one at 157 m, a spacing of 80 m hung none between it and the portal, and six radios kept vehicles in reach for 12% of the shift. 67f86ef9 chains them.
- **A survey's sigmas for each axis were ignored,** with only a note, so a survey of 5 cm counted as good to 1 cm. The largest now counts. A remark of two lines, an id with a space in it, and full-width brackets are read too.
