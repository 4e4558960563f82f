# Verdicts that rest on a few sightings

Five known wrong answers looked like limits: the evidence seemed too thin to decide. We solved each centrally, with the truth and with its rival, and compared their χ². A gap of d is odds of exp(d / 2). All five could be decided or covered.

| fault | what the central solve showed | change | gain, by itself |
| --- | --- | --- | --- |
| two swapped tags that one robot seldom sights were not disputed | the rejected sightings of one tag were taken to lie where the map has it, so its spot never seemed vacant. And a dispute needed 10 | a rejected sighting is where it says, and five that agree are enough | both changes together: of 8 draws, 8 for 3 at two looks a second, and 7 for 0 at one |
| one of four surveys nearly in line in space was false, and believed | χ² of 3.5 against 7.0: a tie. The swap was tried, but not listed | list it | 1 of 200 draws missed, for 4. [The one cost](one-cost.md) has since replaced that rule, with 0 of 400 |
| with every step 5% short, a map was 15 mm from the batch | one piece saw a tag twice, and misfit by a χ² of 637 for 110. Its expansion was tried only to 2 sigma, and the map bent it further | try an expansion as much further out as its chain misfits | within 1 cm |
| with every step 5% long, true ranges were rejected | only a failed prior or survey made us suspect the wheels | five failed rough ranges do too, and every kind of rejection counts in the comparison | 5 of 5 other draws keep them, for 0. Those solves are no faster |
| a glimpse of a surveyed mark, in place of the tag beside it, was rejected by its owner | χ² of 1.1 for the id as read. With equal fits, misreads are the rarer | the owner sends it to the judge. It may not join frames, since two misreadings would then move a whole path | it is kept |

**Wrong guess.** We had put a slip against one true survey down as twin worlds. There is no twin: two true sightings were rejected with the survey, and the slip is better by a χ² of 1,195.

## Two leads, traced

- **A fit that swings.** Over a floor tag, with range and bearing correlated at 0.99999, 2 of 400 fits went back and forth for ever. A step that undoes over half of the last one is now halved, and all 400 converge.
- **Reversed odometry with a rough sensor.** Driving backwards was our first guess, and lost nothing in 8 drives. It is steps that are *stated* backwards: each pose is then a chain of its own, and a track of one negative range was taken for a missing echo.
  That lost all 107 such ranges of 1,118 sightings, which also biases the rest. In a track with no echo to compare with, a range under zero is now kept if its noise explains it.
