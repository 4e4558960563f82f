# K35: what grows over 8 hours with false closures, misread tags and restarts. Open in part

**Found by** runs of 400 robots. The fixer of stalls, a model, ran a smaller version: `underfold` with 3% false closures and 0.3% misread tags, real processes, and two halves apart
for the last five minutes. The planned 24 robots were not run.

**The first run** had five robots at 12 times real speed, on 0.4.0, with one wiped half an hour before the end. It needed 62 s to settle, and showed that
[a restart restated the whole shift](bug-restart-restates-history.md). The wiped robot's feed, 8 hours in 4 real minutes, also ran up to the very end.

**The second** had that fix, four robots at 18 times real speed, six restarts and no wipe. All five promises held. It settled in 12.7 s, at worst 2.8 mm and 0.5 mrad off, and rejected all 18,584 false
measurements and no good one. It has another seed and no wipe, so it does not isolate that fix. But after a restart at most 261 closures were at work, against over 20,000.

| hour | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| CPU, ms a robot-second | 23 | 25 | 28 | 24 | 28 | 28 | 29 | 30 |
| private memory, median, MB | 38 | 42 | 45 | 48 | 49 | 53 | 54 | 55 |
| raw records | 60 | 103 | 151 | 169 | 175 | 196 | 216 | 252 |
| peers' ages in the status, median, s | 33 | 25 | 21 | 20 | 21 | 29 | 23 | 29 |

**What grows.**

- Raw records, by about 7 a robot-hour: promoted closures, short raw pieces, and the conditionals of their pins. Misread tags were not seen to pile up.
- A robot that restarts and finds no more than half of its peers doubts its disk, and keeps each closure that was waiting as a record of its own, for good. That left 183 records here. It is
  how a double count is ruled out. At these speeds a restart has only a fifth of a real second in which to find its peers, so it is likelier than in a real shift.
- Memory, by 2.4 MB an hour, which was not traced further than [before](../long-shift.md).

**A lead.** The least sigma was 0.9998 of the batch's in the second run, and 1.0004 in the first, where the median is 1.05. The audit allows 0.9995. It was not traced.

**Test.** None: a run takes 35 minutes of three cores.

**A test of what still grows.** Three robots go round the same 12 tags, and a newcomer then fetches 3.3 kB after two minutes, and 12.5 kB after six.
`test_what_a_robot_holds_of_known_ground_does_not_grow_with_the_shift` is an expected failure. It shows the growth, and not the 400 robots that miss the 30 s by it.
