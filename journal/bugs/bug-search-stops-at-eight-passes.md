# A search stopped at its bound, and the robot said "settled"

**Found by** a reviewer, a model, by reading.

**How it showed.** Twelve tags moved by 15 cm between two drives, and two of them were not disputed.

**Cause.** A selection ended after eight passes, whatever a ninth would have shown.

**Fix.** Such a selection is a draft. If it is the one that would be believed, the search is made again with no bound but the [allowance](../giving-up.md), and the robot stalls if that runs out. Those beliefs cost at least twice as much.

| option | result |
| --- | --- |
| no bound on passes | With a wrong tag size, one belief took 29 passes and 6.8 s in place of 2.8. That selection was then dropped for a corrected one, which took one pass |
| **finish only what is believed** | Chosen. All twelve tags are disputed |
| no bound on rivals | In about 50 small contests that reached it, no further rival won. On MRCLAM's set 7 about one in a hundred did, but a contest took up to 34 s more, and one belief used up the allowance |
| bound only the rivals that are worth less than a mistake | No gain: nearly all that are left on MRCLAM are doubtful steps, which are whole mistakes |
| call a small log's contest a draft if it reaches the bound, and finish it | None of 75 fresh small fleets reached the bound, so I took it for harmless. Then a tester's drive with keyframes and several slips used up the allowance, and never settled. With the bound it takes 3.6 s, and rejects the same 20 measurements. Undone |

**The bound on rivals** was silent too. [It has gone](../rivals-in-a-row.md), and only the allowance ends a contest.
The allowance counts steps, whatever their size: a belief of 22,608 claims took 100 s to use it up.

**Also mended.** Each wall of mirror images was tried even after the allowance had run out, and one belief took 56,901 steps of 30,000. That loop now stops too (`test_no_further_side_is_solved_once_the_allowance_is_spent`).
Drawn fleets 101450, 101963 and 102550 still use up the allowance.

**Tests.** `test_a_search_goes_on_until_it_has_found_every_moved_tag` and `test_a_search_that_reaches_its_bound_on_passes_is_finished`.
`test_a_short_drive_among_ranges_in_space` is an expected failure.
