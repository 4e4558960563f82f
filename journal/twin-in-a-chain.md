# A joint that would fold a path onto a twin tag

**The problem.** Flooded pieces that share only one tag are held together by their joints, so a belief adds the chain into one table.
A table has one place for each id. Where the chain passed two tags with one id, the joint was left out, and if its owner was dead,
679 measurements that hung from it were lost.

| option | outcome |
| --- | --- |
| a second name for the twin in the later tables | Not built. The judge would have to learn that two ids are one tag, to dispute it and to cover both places |
| the joint as a plain amendment | The pieces share one tag, so the judge can't place the far one |
| a joint that repeats a hundredth of its two pieces | Not built. It counts that hundredth twice, and holds its tags ten times more loosely than the judge's tests expect |
| **a joint that borrows half of each piece beside it** | Chosen |

Tables add, so half of a piece can stay in its chain while the other half goes with the joint. The joint's claim is then rigid, and
shares a whole piece's tags with each side. The claims still add up to the same tables, and the judge, which is unchanged, sees one
id at two places and disputes it. All 2,521 measurements of the test are used.

**Where the two pieces hold the twins themselves,** as in three of our six pairs, the joint was still left out. I had expected that to need the second name. But the joint need not
borrow the whole piece: it takes half of its marginal without the rows that name the twin. The piece less that is still definite, and the claims still add up.
Each shared tag is tried until the span agrees with its loans. All six pairs now use every measurement, and dispute the twin.

**What failed.** At first the borrowed pieces were only tested against each other in pairs. Three pieces that share one tag each pass that, and
one path was folded by 31 m. Their sum with the joint is now tested against each.

**Test.** `test_a_dead_robots_term_is_used_though_it_would_fold_its_path_onto_a_twin_tag`.
