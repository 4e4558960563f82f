# Where `deep` spends its time

**The problem.** With 20 vehicles and 12 fixed radios for 200 s, nobody said "settled" within 30 s. Six vehicles took 277 ms of CPU a robot-second.
I ran it in virtual time under a sampling profiler, and saved one robot's claims every 50 s to solve them again by themselves. Each figure is one run on a busy machine, where times vary by half.

**Wrong guess:** `pins.reloaded`, which is half of all CPU on old ground. Here it was 2 to 9%. A looser tolerance in its fit gained nothing that I could measure, and nor did cheaper rows for tilts. Both were dropped.

## Judging biased claims

Claims were judged as stated, and then again with the sensors' errors taken out. In the first round true closures and surveys failed by the bias, and each began a contest of rivals whose outcome was thrown away.
Now the errors that owners state are taken out first, if they are common. That takes no solve. A second round follows only if the claims show more.

| one belief | claims | before | stated errors first | and the chain's pose kernels in the solver, with all corrections in one batch |
| --- | --- | --- | --- | --- |
| 6 vehicles, seed 71, at 100 s | 964 | 121 solves, 3.6 s | 12 solves, 0.56 s | 0.29 s |
| 20, seed 81911, at 100 s | 1,432 | 69 solves, 3.3 s | 4 solves, 0.69 s | 0.43 s |
| 20, seed 5, at 100 s | 2,229 | 75 solves, 6.4 s | 13 solves, 1.3 s | 0.84 s |

The first two have the same verdicts as before. The third keeps one claim more, and has lost its conflict.

It had two costs. A sum with no least cost was named by its corrected copy, so the belief never left it out, and looped; that is mended. And an owner's rough estimate can strain a loop that was sound as stated.
Seed 72, with 8 vehicles, got a conflict that way, and error bars 3.3 times the batch's. I had that conflict in my own output, and overlooked it. See [calibration](calibration.md).

## Relics

Whenever anything of an owner with a relic changed, the records of all such owners were chosen again. While path retired, every holder also made stand-ins for conditionals that came a second later, at 0.4 s a time.
Now each owner is reviewed alone, and not while it is still sending and a pin is missing. With 8 vehicles that took the reviews from 12.3 to 4.0 s of 126. With 6 on mostly raw path it changed nothing.

My first version let a relic's own lone sightings count as naming its poses. It then kept itself for good, and reviews took 45 s.

## Single steps, and third-order terms

Between two close pins in an untagged tunnel, up to 16 steps went singly, since a factor seemed larger. They were 2,480 of the 5,290 claims of 20 vehicles at 350 s, and each was a pose in every solve.
They now make a factor from about four steps on. Six vehicles held the same 318 kB, and a solve went from 0.96 to 0.71 s.

A piece's cubic term was held whole. That was 4.7 of the 7.5 MB in 563 claims, and a solve's peak was 36 MB. Only its distinct entries are held now, which are about a fifth.

## What is left

Six vehicles for 150 s now take 71 s of CPU in all, in place of 117, and settle 12 s after the stop, as before. Twenty are done 14 s after it, and a solve then takes 1.4 s. No function is over 8% of the profile.

**A hundred vehicles are out of reach,** by the radio before the CPU. Live raw records grow by 85 to 330 B a second for each vehicle, so a hundred would need 70 to 260 kbps on links of 100, before any replaced record.
Six vehicles flooded 18 kB each after the stop, which for a hundred is minutes. And the solve [grows with the cube](untagged-stretches.md) of the passes through an untagged tunnel.

| raw at 350 s, with 20 vehicles and seed 5 | |
| --- | --- |
| closures on raw path | 376 |
| closures between summed poses, which are too strong for a term | 518, of which 258 are within 150 poses of raw path or a start |
| conditionals, nearly all for those | 1,024 |
| raw poses with no tag in view, and with some | 24,600 and 2,900 |

## A constant that decided verdicts

Seed 96104, with 8 vehicles, had error bars five times the batch's. Two false closures had proposed a false stretch of odometry, which seemed to save 28 gates, though both stayed out. I first took it for a rule that was too generous.
But a sum's cost has a constant, here a million gates, and each selection divided its cost by its own scale of noise. Scales that differed by 2 in 100,000 made the 28. The tables' parts are now compared at one scale
(`tests/outliers/test_cost_beside_sums.py`). Two selections can still differ in that constant if only one has had stated biases taken out, which happens where those are rare.

## An error that is learnt after the raw path

Two of nine fresh seeds had a vehicle that started in an untagged tunnel. Its raw pieces said that it knew nothing of its sensors, and all its later path was summed, so no record ever stated what the tags then showed.
In seed 96106 its first poses were 12 sigma off, and in 96107 its true prior was rejected. Now an owner that is sure of an error, and knows it twice as well as any of its records says, issues its smallest raw piece again
(`test_calibration_learnt_later.py`).

With real processes, six vehicles of seed 71 kept all five promises and settled in 10.9 s, in place of 18. Each took 30 s of CPU for the 150 s, and 87 MB in place of 121.
In virtual time, 20 vehicles of seed 81911 ended 3.2 mm from the batch, and had all their evidence 16 s after the stop.
