# A repeated ask moved a pose by 0.13 mm

**Found by** the fault search, at seed 9102125.

**Cause.** A robot had lost its archive, and took its path for raw. So it told five closures to be promoted, and made no ends for them. Its sums came back later. When the same asks were replayed, it answered them, and the new ends changed their neighbours' forces.

**A wrong guess.** Dragged pins and keepers' copies were both new, and neither had any part in it.

**Fix.** A robot notes each ask that it has had promoted, and gives the same reply while that closure is flooded. It can't go by the flooded record alone, because a strong closure is promoted first and then asked about for its pull.

**Test.** `test_a_repeated_ask_changes_no_force_though_its_pose_has_been_summed_since`.
