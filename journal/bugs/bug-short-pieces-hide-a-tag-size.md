# Short pieces hid a wrong tag size

**Found by** the suite, once [strained path](../strained-ground.md) was cut into shorter pieces.

**How it showed.** A robot that saw every tag 10% too far was no longer named beside two sound peers. Ten tags were disputed instead.

**Cause.** If a robot and one sum differ on the map's scale, the one that fits clearly worse by itself is to blame. The disagreement of wheels and camera grows with a piece's length.
Pieces of 30 to 40 steps had a χ² of 2.0 to 2.4 for each degree of freedom, and those of 8 to 16 have 0.8 to 1.9.

**Fix.** A robot that is sure that its wheels and camera differ by over 8% counts as fitting worse, whatever its pieces' length. Wrong wheels still aren't blamed, since their spans agree with the sum's.

**Test.** `test_all_leave_out_its_sightings_and_nothing_else_and_its_poses_cover_the_truth[2-2-too_far-1.1]`.
