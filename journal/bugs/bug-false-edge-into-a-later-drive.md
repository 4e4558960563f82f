# A false g2o edge into a later drive's first pose was trusted (mended if the file has vertices)

**Found by** the model that wrote [the rule for sessions](../trust-in-files.md).

**How it showed.** The later drive was 29 m and 508 sigma off.

**Cause.** Such an edge has the shape of a branch's odometry.

**Fix.** Vertices are laid out along the odometry. So the edge is a closure if they miss it by 20 sigma, and by three times as much as they miss any step. Vertices that are all alike, or random, say nothing.
A true edge between sessions whose vertices each start at the origin now needs `lone_edges=odometry`, as other lone edges do.

**Still open.** With no vertices the file is, to the byte, that of a branch. Distrusting it would split every such tree into frames, so it stays trusted, with a note.

**Tests.** `test_nor_is_that_one_odometry_if_the_vertices_follow_every_step_but_not_it`, and `test_a_false_edge_into_a_later_drive`, which is an expected failure without vertices.
