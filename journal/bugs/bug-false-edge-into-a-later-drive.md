# A false g2o edge into a later drive's first pose was trusted

**Found by** the model that wrote [the rule for sessions](../trust-in-files.md).

**How it showed.** The later drive was 29 m and 508 sigma off.

**Cause.** Such an edge has the shape of a branch's odometry. It lies on no loop, so no test can ever fail it.

**The first fix** distrusted the edge only if the file's vertices missed it by far more than they missed any step. With no vertices, or dummy ones, the file is to the byte that of a branch, and the edge stayed trusted.

**Fix.** The burden is now the other way round. Vertices are laid out along the odometry, so the edge is trusted only if they follow it, within 20 sigma.

| the file can't tell, and the edge is | trusted | not trusted |
| --- | --- | --- |
| true | one frame | two frames, each right, and a note that names `lone_edges=odometry` |
| false | a drive is 508 sigma off | two frames, each right |

Only one cell is a wrong answer, so the default avoids it. It is the rule for any lone closure, and already held for every other edge between two sessions. `lone_edges=forward` reads such a file as before, and an older folder tries that by itself.

**Left.** Vertices that an optimiser has written follow every lone edge, true or false. The edge is then trusted, and a note says so.

**Tests.** `test_that_one_is_odometry_only_if_the_vertices_follow_it`, and `test_a_false_edge_into_a_later_drive`.
