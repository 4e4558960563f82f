# A wrong tag size: path stays raw until earlier passes hold its ground

**The problem.** Two robots whose tags were 6% too small settled 27 mm and 4 mrad from the batch solution. A piece's shape follows its camera, surveys force the map back, and the tunnel buckles.
A term is linearised once, so it errs by the square of that strain. These are the worst of three seeds: two robots, 60 m, four surveys.

| the camera sees too far by | 2% | 3% | 4% | 6% | −6% | 10% |
| --- | --- | --- | --- | --- | --- | --- |
| in space, mm | 2.4 | 6.0 | 11 | 27 | 188 | |
| in the plane, mm | | 131 | | 331 | 223 | 694 |

Wheels that are 6% off leave 0.1 mm, since the shape hardly follows them. But a robot's own log shows only that wheels and camera disagree.

## Three causes

1. **The strain passed for moved tags.** That is every figure over 100 mm. Moves are sought in the claims as stated, where any strained tag gives way, and the parted selection was then believed if it saved anything at all.
   If the parted selection still needs a stretch, it must now save a whole gate for each move. By itself that took 131, 331 and 223 mm to 1.9, 8.3 and 6.6.
2. **The first pieces are summed before any survey strains them.** If wheels and camera surely disagree by more than a sum can bear, a piece now stays raw. It is summed if sums hold all its tags, or if both of these hold:
   raw path has as many times its information on each tag as the error is too large, and the last solve has those tags at its own lengths. By itself that took 27, 21 and 9 mm to 1.1, 10.1 and 0.2.
3. **Raw pieces buckle too.** They have a third order, but not a fourth. Such a piece must now pass its trial by as many times more, so it is shorter. That took 10.1 mm to 2.5.

## What else was tried

| option | result |
| --- | --- |
| no ground is firm while the belief has a stretch of over 2.5% | 27 mm became 3.6, but one seed of four stayed at 15, since its first piece was summed. It also never sums again |
| raw whenever wheels and camera differ by 3% | Long wheels are then never summed either |
| hold back only if the robot knows of a survey or a second prior | Not built. Surveys often come after the drive |
| count the raw pieces on a tag, in place of their information | Not built. Closures and cause 3 cut a pass into any number of pieces |
| linearise the term at the strained shape | On paper: its residuals are then large, and the next pass halves the strain, so the error is of the same order |
| the limit of 3.6% in the plane at which two sums are left apart | A drive with wheels 4% long must be summed from its first piece. At 6% the plane has up to 11 mm, so 4.5% leaves about 6 |
| a raw piece's trial stricter by the square | 1.1 mm for 2.5, at 1,516 B a metre for 970 |

## What it costs

Nothing, unless wheels and camera surely disagree by over 4.5% in the plane, or 2% in space. Then the first passes over each stretch of ground are raw, whichever robots make them.
Each pass lessens the strain, so the cost follows the map and not the hours. One robot that shuttles along 60 m:

| | raw records after each pass | in all, B for each metre of tunnel | from the batch |
| --- | --- | --- | --- |
| plane, camera 6% | 19, 43, 61, 68, 76, 76, 85, 85, 85, 85 | 560 | 1.7 mm |
| plane, wheels 6% | 25, 46, 67, 73, 81, 81 | 539 | 0.1 mm |
| space, camera 3% | 31, 61, 98, 108, 119, 119 | 1,849 | 0.8 mm |
| plane, camera 6%, with the surveys posted last | 18, 42, 60, 67 | 495 | 1.7 mm |

On new ground at 1.2 m/s, such a robot floods about 0.6 MB an hour in the plane, and 2 to 4 MB in space.

## Left open

- A piece whose owner is gone stays as it was expanded.
- With steps of 20 cm and an error of 6%, no pass is ever summed. An older test refuses those pieces, as it did before.
- A scale that wheels and camera share shows in no log, so that path is summed as before.

## A buckled tunnel left 13 mm

In space, with tags 10% too small, one seed of three was 13 mm and 1.8 mrad off. Its surveys are nearly in line, and the batch solution buckles by 2 m out of the tunnel's plane, with its surveys 100 to 210 sigma off. The robots missed 0.6% of that bulge. Their pieces have about ten steps, and the median one is strained by 25 sigma.

| tried on that seed | mm | raw records |
| --- | --- | --- |
| as it was | 12.8 | 194 |
| a long piece's trial stricter by the square, or by the cube | 12.4 | 214 |
| and a short piece's stricter too | 12.4 | 214 |
| six more bits in each root | 12.8 | 195 |
| each piece expanded at a shape that is 35% of the way to the wheels' lengths | 15.0 | 214 |
| trials 25 and 125 times as strict, for long and short pieces | not finished after five times the CPU | |

We guessed that every piece added a little. So we expanded each one again at the believed shape, in turn, and solved. All 189 together moved the map onto the batch, and four of them did all but 0.6 mm of that.
Each of the four has a far tag that is 10 to 16% of its range from where the piece put it. No trial can foresee which those will be, but the owner's belief shows them.

| the owner issues such a piece again | seeds 1, 2 and 4, mm | outcome |
| --- | --- | --- |
| never | 0.8, 12.8, not run | |
| as single measurements | 0.7, 0.8, 0.7 | Their strain passes for noise, so sigmas are 50 to 70 times the batch's, where they were 4 |
| at the believed shape, once | 4.0, 2.0, 9.1 | Its belief may still lack a peer's path |
| **at the believed shape, whenever a tag is a tenth of its range off again** | 4.0, 2.0, 2.9 | Chosen, with at most six tries in a life. Fresh seeds 5 and 6 have 2.1 and 2.3 |

Only a robot whose wheels and camera surely disagree by more than a sum bears looks for such pieces, so no other solve pays. Each try replaces one record, and nothing more is kept.

## And a tag 7.7 sigma from the truth

That tag is 2.1 m aside, which the cover of the stretch had to 3 cm. But so far a swing also pulls it 0.2 m back along its lever, where its sigma was 2 to 4 cm.
The [allowance for curvature](curvature.md) is meant for that, and goes by how far the line to a neighbouring tag may turn. It discounts as much across the line as the tags may stray along it, since that is their own scatter.
A stretch of 10% along the line is no scatter, and it had cancelled the whole turn. Now only the part of the sensors' likeliest move that is across the line counts. The worst tag is 1.2 sigma off, and nothing changes where no error is covered.

**Tests.** `test_a_fleet_with_a_wrong_tag_size_settles_at_the_batch_solution` and `test_its_path_is_summed_once_earlier_passes_hold_the_ground`.

The same change mended `test_a_slightly_wrong_tag_size_in_space_disputes_no_tag`, in which a size that is 3% wrong had disputed nine sound tags. A bisection showed that. The test is `long`, so its mark had stayed on unnoticed.
