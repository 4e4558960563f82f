# Why the source is 8,000 lines over its cap

**The problem.** This release was to end at 103,000 lines with all its features, and with `engines/` and `outliers/` no larger than the 43,408 lines of 0.6.0. It had 110,822 and 48,650 when we began to look for what could go.

**We found 110 lines, and the cap is missed.** We had guessed that a source which had grown by 13,000 lines in one release would have a few thousand to spare.

## What we looked with

| search | what it showed |
| --- | --- |
| names that nothing reads, and then the same by mypy's types, which tells one class's member from another's | a function, two methods, a class and three fields |
| parameters that no caller passes or that always have one value, results that nobody takes, and hooks that no class has | one hook, and one parameter. The rest are the client's API, or limits that tests lower |
| runs of six lines that are alike | about 40 pairs. Nearly all are lists of imports, parameters or fields. So is the pair in `comparing/judge.py` and `audit/checks/review.py`: two records, with no field in common but the cost |
| functions, and runs of one to three statements, that have the same syntax tree but for their names | the four copies below, and a dozen of two to six lines |
| a counter in each of 22,653 blocks, under the tests that are not slow and 254 slow ones, with 25 s for each | 85% were entered, though 18 of those slow tests did not pass under the counters and that limit. We went through the list of the others that have seven lines or more, by their names. All but the dead code above belong to a command or a rare case |
| hand-written graphs, caches, rotations, tables and HTTP, beside what SciPy, `aiohttp` and the standard library have | those libraries are already used, except in compiled kernels and stored formats |

## What went

| | |
| --- | --- |
| the warm-up for small runs | No engine has had one since the sums came, but every run still loaded its scenario to see whether it was small |
| `Scratch`, `spin_at`, `Window.message`, `Mapper.published`, and three fields | They had no caller in the source |
| four things that were written two to four times | a CSV row's cells, a link's pair of robots, the poses that a measurement names, and the streams of an empty source |
| the second list of seven parameters in `segmentations.py` | It only passed them on |

The same work added more than that: 121 lines to [take old data's code out of the engine](upgrade.md#the-rest-leaves-the-engine), and 29 to [explain the switches](switches.md).

## Why the rest can't go

Of 111,400 lines, 74,700 are code, 17,900 are blank, 9,700 are docstrings and comments, and 9,100 are imports. The growth since 0.6.0 is features and fixes:

| | lines |
| --- | --- |
| the engine, the verdicts and the solver | 5,600 |
| the ROS 2 bridge, keyframes, `plan` and the comparison with other solvers | 2,500 |
| real fleets | 1,100 |
| readers and exports | 900 |
| the robot | 800 |

| option | lines | why not |
| --- | --- | --- |
| move the fault search and the history checker to the tests | 3,800 | `driftmap search` and `driftmap check` are in the manual, and users can check their own engines with them |
| drop the `loopy` baseline | 1,100 | the same |
| stop reading what releases before 0.6 stored | about 1,200 | The evidence of a robot that is gone stays in that form for good, even in a folder of 0.6.0 |
| let the audit use the robots' solver | up to 2,000 | It would then share their mistakes |
| one nearest rotation for the engine's three | 15 | They round differently, so it could change what is sent |
| one mechanism for the three that keep old evidence until the new is whole, and one list for the nested searches | perhaps 700 | Both change which evidence is believed, and need a fault search of their own. Not tried |
| import modules in place of names, or join short lines | thousands | It changes the count and nothing else |

The first three together would still leave it over the cap. So a smaller source needs fewer promises or a simpler design, and tidying won't give it.

## The three recorders in `benchmarks/`

We meant to merge them, but they repeat each other only in some 60 lines that ask a planner's calls and set them beside the truth. Each checks something that the others can't.
`outsider` shares no code with the audit, on purpose. `planner_faults.py` checks `/v1/robots`, `unsolved_news`, protection levels and superseded surveys. `outside_faults.py` reads disks that were copied after real power losses.
