# Scattered false sightings on new ground

**Problem.** In a branching mine of 16 km, 100 robots worked for 2 minutes with 0.1% misread tags and 30% of links flapping, and a fifth were cut off for 48 s. In 4 runs of 4, robots still lacked evidence
after 30 s. What was sent needed 29.5 s of the tightest cut, and what differed 0.6 s. That mine was not kept, so I built others. All runs here are in virtual time, one each.

## Finding it

Our generator's mine of that description settled within 8 s. Its misreadings lie at the spot of the tag that was seen, where the owner rejects them. So I varied one thing at a time, with 8 robots:

| mine | flooded, B a robot-second | most of it |
| --- | --- | --- |
| `underfold`; the same with loose priors, or with any id at a true tag's spot | 21 | conditionals, increments |
| **false sightings at no tag's spot** | 36 | conditionals; and 455 poses stayed raw since "the map is still too loose" |
| closures 2.5 times as tight | 72 | conditionals |
| sightings two to three times as rough | 88 | conditionals |
| six tags in view, each seen 40% of the time | 107 | raw path |
| odometry ten times as rough | 724 | raw path |

I nearly passed over the second row. But it is the one that grows with the fleet, since it takes two false sightings of one id.

## Three causes

**One tag made 300 m of ground floppy.** A glimpse of an id that nobody has mapped goes to the judge. Two of them are a conflict, and that tag's ellipse spans both places. The test for floppy ground read those widened sigmas,
and excused only disputed tags. So path near it stayed raw, and every closure on that path was promoted. The ground is now judged by sigmas that cover no rival, and the excuse for disputed tags is gone.
A term is rigid, so it doesn't matter where a rival would put it.

| with only that change | raw path flooded in the last 24 s, kB | raw records at the end | all say "settled" within, s |
| --- | --- | --- | --- |
| 30 robots, before | 65 | 993 | 16 |
| 30 robots, after | 1 | 484 | 8 |
| 100 robots, with the change switched off in a later commit | 257 | 3,823 | none by 20, when I stopped it |
| 100 robots, after | 6 | 1,668 | 12 |

After the stop, one of the 100 received over 360 kB without the change, and 85 kB with it.

**Each false sighting stayed raw for good,** with a pin and its conditional: 180 a robot-hour. Its owner now rejects a glimpse if its last solve has that tag far from all those tracked around it, and sums lead from them to it.
Twelve robots in 1.8 km then held 52, 106, 128 and 133 raw pieces after 2, 4, 6 and 8 minutes, while they made about 72 false sightings in each two.
My first rule asked only that sums hold both ends. That would reject the one witness against a false prior, since a robot's own last piece makes its ground known.

**Two of them outvoted a true prior,** in 2 of 6 such fleets. Among 50, some two agree on their distance by chance. That part of the map was 286 and 534 m off, though a conflict covered the truth.
Where more than four far sightings fail, each now counts for half against an anchor, and the other answer is listed. The same two maps are within 0.43 m, and the same 12 and 27 tags have wide error bars.

| failed | why |
| --- | --- |
| a lower price for every lone sighting, once many fail | It would end the tie between a prior and one sighting close to its tag. |
| the same for far ones only, inside the cost | A third sighting happened to fall near its tag in the rival's map. That changed the rival's cost, and the conflict went unlisted. The discount now applies only to those that the rival admits. |
| a price so low that two lose with no conflict | It gave tight and right answers in all six. But a false prior among many false sightings would be believed in silence. |

## What is left

- Until the ground is known, such sightings put every anchor in question. A solve of 30 robots' map took 0.6 s, most of it in 17 trials that came to nothing. Their hope adds up sightings that contradict each other.
- A false sighting of an id that the mine doesn't have stays raw, and is a tag in the map.
- **A fleet with almost no priors still floods.** Fifty robots with one prior and a 300 m range summed next to nothing in 2 minutes, since all was in local frames. They held 5,300 raw records, and their links were still full 56 s after the stop.
- **After a split no one thing is wasted.** Sixty robots in four fragments joined after 5 minutes, and settled within 12 s. A robot received 29 kB of differences, 14 kB of increments made since the stop, and 21 kB of records.
  One Gaussian for each tag would be about 16 kB. In proportion, 400 robots need 34 s of one link, which is about what they take.

**Tests.** `tests/engines/clustered/fleet/test_scattered_misreads.py` and `tests/outliers/test_chance_agreement.py`.
