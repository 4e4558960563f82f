# A spin that is rejected beyond the last look takes the newest pose out of the mine's frame

**Found by** running an older tester's script, `pose_ignores_late_sightings`, on new seeds. It failed on five of seven.

**How it showed.** Wheels spun for a second, and the detector was 0.5 s late. In up to 10 of 48 calls, `/v1/pose` was in a local frame that began a few poses back. That answer was true, but the vehicle could not steer by it, and the script took it for a miss of 22 m.

**Cause.** The search for a stretch of false steps gains the same wherever the stretch ends after the last look, so rounding chose the end. Its strides inwards are 6 and 24 steps, and missed the way back. Nothing places a pose beyond a rejected step that no tag spans.

**Wrong guess.** I first took it for the old bug, a quick pose that ignores late sightings. Every rejected step was in fact false.

**Fix.** A stretch ends by the last look. The steps after it are suspect, and covered as such, until their sightings come. Offering the last look as one more end was not enough on paper, since a sudden change two steps later would still win.

**Cost.** If a spin ends just inside a tunnel with no tags, its last step or two are now covered and kept, as longer tails always were.

**Test.** `test_the_newest_pose_stays_in_the_mines_frame_and_covers_the_truth`. Five of its twelve seeds failed.
