# The audit faulted right answers where the map has two placings

Two cases, of one kind: the batch solution is one minimum of several, and the audit took it for the only one.

## A ring of hinges

**How it showed.** In search seed 9103758 the ellipses held 12 of 14 places, which we took for an unlucky draw, and the audit called that dishonest.

**Cause.** Poor coverage is put to a joint test, of the batch's own means against the truth. A ring of hinges is rigid, but may close in two ways. The robot kept four tags in local frames for that reason.
The audit had closed the ring the wrong way, and scored its own placing of them, which was 10 to 19 m off.

| option | verdict |
| --- | --- |
| leave out the tags that the answer keeps in a local frame | It passes the seed, but those tags would then have no joint test at all |
| **test each in the frame that the answer gives it** | Chosen. It is still one χ² over the same tags, with their covariance across frames |

## Surveys of plan or height alone

**How it showed.** With one false survey among six, the audit called an answer's cover inflated, or its local frame unclaimed, or a surveyed tag up to 58 m from the batch. So `run` failed.

| change | what it mends, by itself or in turn |
| --- | --- |
| Each exchange of a rejected survey for a used one is solved in full, if there are at most 16. The linear test can't see a map that tips | the cover of a tie (seed 101) |
| The whole map is one more *part* for the search that ranges already have, so the audit finds the better of two minima, and knows of the other | four drives: two unclaimed, and two that were 1.8 and 58 m from the audit's worse minimum |
| A local frame is allowed if a surveyed tag has a sigma of over a third of 0.5 m, since placings that far apart then fit within three sigma | the last two, whose tags could tip along a valley |

All 12 drives with a false survey now pass. Sound drives must still claim the mine's frame, and still fail at twice their width.

**What failed.** At first a second placing also excused wide tags, as a mirror image does. That let error bars of three times the batch's pass in a local frame, so now it excuses only the frame.
Excusing a local frame by a tie of two surveys mended nothing, and was taken out.
The allowance for a valley first held for any map with one rough survey. [A second reader](../second-reading-of-error-bars.md) found that, and it now holds only where whole surveys don't place the map.

**Cost.** About 4 s for each solve of a small map that has such surveys and no prior. Other maps pay nothing.

**Tests.** `9103758`, `test_the_joint_test_of_the_truth_is_as_sharp`, `test_the_audit_allows_for_two_placings`, `test_but_not_where_there_is_only_one` and `test_nor_where_whole_surveys_place_the_map`.
