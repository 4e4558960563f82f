# One prior outvoted twenty closures that showed a late camera

**How it showed.** A late camera whose closures were all rejected had once been 34 sigma off. That case had since passed, for no known reason, and we expected to close it as not there.

Twelve runs of the `straight` scenario, at 2 to 5 poses a second, were indeed within 3.1 sigma. But in a convoy of two, with steps of 0.4 to 1.5 m and a closure every 2 s, 14 of 24 drives were 13 to 73 sigma off.

**Cause.** At a steady speed only the pulls of closures and priors show a lag, and they must agree. In 12 of the 14 the late robot had a prior, and moved off at once. Its first look was from where it had stood, so the prior said "no lag", with the weight of six closures.
The test counts such scatter against the lag, and so found none.

**Fix.** A lag moves a pose by the step *into* it, and nobody knows that of a drive's first pose. So a pull there can show a lag, but rule none out.
Dropping whichever witness disagrees with the rest was not built: it would let a run of false closures outvote a prior in mid-drive.

All 12 are now within 4 sigma. Nothing is flooded but the camera's record, which a lag always had.

**A regression.** At first the prior was silenced whatever the closures said. Eleven closures that were all 0.1 m off ahead and 0.1 m off to the side then passed for a lag of 0.98 poses, since each fitted one by itself.
The sound robot's error bars were 2.0 times the batch's, and its peers' 1.4. We first suspected the cover for disagreeing sensors, but it had no window.
Now the prior keeps its vote if the lag leaves a common pull that is sure and has over a quarter of the χ² that the lag explains. Those closures leave 40 of 40.
In 18 late convoys, in 2D and 3D at 2 to 7 poses a second, the most was 14 of 683, and all are covered. `test_the_new_drives_closures_cease_to_pull_at_strangers_poses` guards it.

**Left.** A lag that closures have shown stays until the robot's own path rules it out, even if their drive is cast out. That only widens error bars.

Of the 14 drives, the other two are in 3D, with no prior, and with closures that only just pass. The vehicles are always 4 m apart, so a map that is a tenth too short explains those closures as well as the lag does.
The belief covered that stretch, and the pulls were taken after it. Poses near the start were 14 sigma off, and tags as seen from a pose 46. It was no fault of 3D: flat convoys at 10 poses a second were 17 sigma off.

**The convoy's fix.** The pulls are now also tried without the errors that the belief has only inferred. If they then show a lag, both are covered, unless what else the belief knows of those errors rules the lag out.
That test takes from the lag's information the part that the errors' posterior could explain. Of 18 fresh convoys, in 2D and 3D, with the late robot ahead or behind, all are within 3.2 sigma.
Making the lag an unknown of every belief would also end the needless stretch, which leaves error bars 2 to 6 times the batch's. But peers don't know a robot's speeds, so it was not built.
The price is in convoys whose lengths really are 3% long: three of four now cover a lag of a quarter to a third of a pose as well. One of them had surveys, which came after the lag was published.

**Test.** `test_a_prior_from_before_the_vehicle_moved_off_does_not_outvote_the_closures` and `test_a_lag_in_a_convoy_is_not_taken_for_a_stretch_of_the_map`.
