# The scale of the noise swung for good, and the fleet stalled

**Found by** the sweep of small fleets, at seed 301352, which has a noisy camera.

**How it showed.** Both robots said that their search "gave up, with rounds left to try". Their answers were within 2.3 sigma of the truth.

**Cause.** The gate's scale may pass 4 only if all the tests together have the shape of one χ² distribution. One borderline sighting decided that.
At a scale of 23.6 it came in, and the shape failed. At 4 it went out with five others, and the shape passed: 22.2, then 23.6, then 4 again, for all 60 rounds.

**Fix.** A growth notes each scale that it leaves. Once it has left the same one twice, it no longer narrows from there. Only a ring can do that, so no other belief changes.

| option | result |
| --- | --- |
| stop only a fall of over 20% | The first trial. It mends this fleet, but a ring of smaller steps would stall as well |
| never narrow after having widened | Not built. In this same fleet the scale goes up and down by a few percent in most growths, and then rests |
| **stop a ring at its wider end** | Chosen. The fleet settles, within 2.3 sigma |

**Test.** `test_a_drawn_fleet_with_a_noisy_camera_settles`.
