# A log that ends before what it has shared

**The problem.** Five frozen schedules and three fresh ones of second lives lost evidence or gave a wrong answer, and so did 2 of 300 more
(`--aim second-lives`, from 60000). I printed what each failing robot held of the owner, with what its belief took. I had expected the chooser among
tellings to be at fault. It was in none of them. Most were a rule that a robot with a short log did not follow, or a word that it did not say.

| schedule | what was wrong | now |
| --- | --- | --- |
| 50230: 265 lost | An owner called its log short only if what it *used* went further. The longer term was the unused one, so keepers waited for it to issue that path again | anything that it holds counts |
| 50121: 0.92 of the sigma | With a short log it renewed no conditional for a change of path, so two lives' chains lay across a raw step and its own raw piece was out. Its poses used that piece all the same | The special case is deleted: what the log can make again follows the usual rule. Poses do without what the belief does without. The second alone mends the error bars, and leaves 11 measurements out |
| stale forces: 8.4 mm, 0.93 mrad | A pin near the log's end kept the conditional of the longer log, whatever forces came | It is made again once the forces move it more than the lost path can: 0.35 mm. Either way a pose that is given errs by under 0.05 sigma |
| 9104367, 9202176: 4 and 2 lost | Surveys, which one life flooded and the other only listed in a term that then gave way | A listed survey is in no table, so it stays covered |
| 50277: 10 lost | The owner was wiped 0.4 s after its term left. One copy's letter was lost, and the other keeper, who was also the custodian, died later | Whoever got a copy in the last 30 s hands it on when the way to its owner grows by two hops |
| two of 150 with many trusted closures: 16 and 9 lost | The shorter life's conditionals outranked the longer one's, which were dropped as useless while their term waited | Relic conditionals stay while any of their owner's path is held and unused |
| 9201537: 14 mm | No second life at all. A tag hung from one sighting at 79 m. Eight closures turned its pose by 0.17 mrad, and a belief had their terms for 15 s before the conditional | A closure that would swing such a tag by 2.5 mm a sigma is promoted, so it comes with its pins |
| 60426: 11 lost | The owner kept a copy itself. Waiting for its turn took back its word that its log was short, which cancelled every keeper's turn, for ever. I first blamed the loss of sync, and that patch changed nothing | it goes by its log |
| 60444: a closure never joined | It was agreed, and waited for the peer's path, in a term that a sum overlapped but every belief preferred | any flooded term of the peer's counts, and since 81386 any displaced sum |
| 9304177: its own prior left out | No fault of the old disk. In space, two sums shared three tags but no row over them, so the judge had them in two frames, and left out the conditional that spans both | the joint under a waiting conditional is added to its two tables |
| 9104456: no newest pose | The log was one `start`, which has no dimension | [a limit](limits.md) |

**What failed.** Handing copies on when the owner leaves the reach passed 50277 once and failed it after the next change of timing: a robot that has gone
stays in reach for ten seconds, at five hops. A robot that had itself been cut off also sent its peers' copies to strangers; it now drops them.
Renewing conditionals at once for 9201537 was not built, since a contact can still end between the sum and the record. Nor was flooding all the other
terms of a sum whose doubled term has no copy: after hours that is megabytes for a few measurements.

## Cutting a piece with tags

A closure that named a pose inside a raw piece with tags, whose end was lost, stalled every robot (9103946). The rest of the piece is R = max (F − A),
and [we had feared the rounding](rough-pins.md). But the pieces in these schedules are 3 to 40 poses long, and the first pose's hold lasts that long.

| poses that the log has of the piece | 20 | 30 | 40 | 50 | 60 | 120 | 190 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| least hold | 0.19 | 0.06 | 0.02 | 0.007 | 0.002 | 0 | 0 |
| error through a closure of 1 mm at the log's end, mm | 0.02 | 0.02 | 0.01 | 0.8 | 1.6 | 1.5 | 1.2 |

Under a hold of 0.02, R is left a hinge in that direction. The map stays right, and only the poses near the cut lack the lost path's pull.

- Damping the faded directions, in place of that hinge, looked neater. It cancels A's own hold on the cut pose, so R is indefinite: poses were 33 mm off,
  and the judge disputed a tag and widened error bars 165 times.
- The third order's rounding grows with the inverse cube of a hold, so it is damped more than the rest.
- Third differences of the cost, as for odometry, would take 600,000 evaluations for twelve tags in space. The chain rule needs second differences of the coordinates only.
- A conditional given the piece's first pose was not built. It can't pass a pull on to the last pose, which on floppy ground turns all that follows.

## Unsure pins

Such a cut, and a conditional that a short log makes near its end, lack the lost path's pull. The second was used in silence: through a sharp closure a
peer was 0.6 mrad off in two draws of four. Both records now say that they are unsure, and the belief asks who would feel it, as for [rough pins](rough-pins.md).
Ordinary closures are used. Sharp ones stay out and are listed until the log is posted again. A conditional also says how far its correlation with its
window's end has faded, which scales the bound, so a sharp closure 60 poses from the end is used.

The bound had missed one thing, which the test of the far sighting showed at 40 mm: a closure that pulls at a rough pin does not move the pins beside it.
It now adds what hangs from those, times the share of a sigma by which the closures bend the rough pins.

That first guard was too careful, and left out a closure whose real error was 0.14 mrad (9303494). It scaled the pin's whole sigma by the slowest direction's fading, gave up at a quarter
of the promise, and also if the pin had 5% of anybody's variance. Lost path can act only through the log's last pose. So an unsure conditional now lists its correlations with that pose,
and the belief carries that one pose's sigma to every answer (`recovery/unsure_pins.py`). A closure is used if three such sigmas keep the promise.

| a closure of 1 mm, so many poses from the end | 0 | 6 | 25 |
| --- | --- | --- | --- |
| the first bound, mrad | 0.64 | 0.64 | 0.32 |
| this one | 0.64 | 0.47 | 0.14 |
| the real error with no guard, rms of 12 draws | 0.61 | 0.27 | 0.08 |

The test of variances is gone: with shares of up to 19%, no sigma in 96 runs was under 1.046 of the batch's.

An unsure pin that ties raw path costs no closure: with it, 50121 left out ordinary ones, which took nothing off its error of 1.8 mm a sigma. Leaving the raw path out would part the map from its prior.
But the same bound was 62 mm where a prior lay 150 poses before the first tag, and robots said "settled". They now say `stalled`, and count `unsure_ties`.

Not built: making the last pose a pin, which gives the same bound but adds a pin at each step while the log is posted again; and taking the log's part out of a kept term, which would tell half
to three quarters of the move ([limits](limits.md)).

**Cost** of the promotion, the handing on and the [tallies](keepers-of-ends.md) together, for 16 robots of `underfold` and 120 s, one run each: 1,047 to 1,063 B a
robot-second, 114 raw records in both, and 33.9 to 35.3 s of CPU on busy cores.

## A telling is given up whole or not at all

With all of this, 2 of 300 fresh aimed schedules from 60600 still failed, and both for one reason. The owner withdrew a flooded term if its log, or another life's sum, had that term's seqs. But later terms,
beyond the log, rested on it. In 60744 the next one then overlapped the other telling, and 162 measurements were lost. In 60725 the owner issued the joint's step again, raw, to a pose that it could not tie: 12.5 mm.

Now no term gives way to another life's sum while any is beyond both the log and the sums, and such an owner chooses among its tellings as its peers do. Keeping more relics at the peers would have mended only the first.

## Two lives' joints on one short piece

In 9300511 a wiped robot took its last three poses for new, and left the step before them raw. Its next joint was made from those three alone. But its first life had summed that step, so beliefs used two joints
that each knew nothing of the other, and a tag was 10.2 mm off. A joint now stays raw if it would feel a step that an earlier life may have summed, by a correlation of 0.05. That is one more raw step, and only after a short piece.
Doubting the whole of a bulk post would seal all the path of a fast feed. A small drive gives the same two joints, but only 0.1 mm of error, so we have not shown that nothing else had a part in that schedule.

In 9600195 a joint came *after* its new piece, and needed only that piece's first step. Another life's shorter term met that need, so the step counted beside raw path, and a sigma was 0.93 of the batch's. It now needs the last step too.

**Left.** In aimed schedule 84024, two closures of a first life stay in a shared sum that is skipped, and get no receipts. We have not found why it is skipped.

**Tests.** `fleet/test_short_logs.py`, `fleet/test_far_sightings.py` and `test_remainder.py` under `tests/engines/clustered/`, and `tests/virtual/test_second_lives.py`.

## Stand-ins from withdrawn path

In seed 7301349 a robot lost its archive, shared its summed path again raw, and went on with a raw step. Its peers tied that step by an exact stand-in. Then it got its sums back,
withdrew the raw path, and died 0.4 s later, before the step's conditional had gone out. Exact stand-ins were made from live records only, so the pin became a rough one, the belief
did without it, and the step was lost. Now relics serve too, and an owner's stay while any of its pins has a stand-in. We first suspected the later conditionals at rest and the
spare room for copies, and reverted neither. For a while the case seemed mended by another fix: stopping the virtual clock to look adds a turn, and that alone hid the loss.
