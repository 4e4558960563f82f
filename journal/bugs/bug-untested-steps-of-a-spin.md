# A solve trusts the untested steps of a spin

**Found by** a model, while rerunning a tester's script.

**How it showed.** Wheels spin by 1 m in a second, and the detector is 0.5 s late. The solved newest pose was 0.5 m and 20 sigma off, though the solve had rejected the spin's first steps.

**Cause.** The last ten steps had no sighting yet, so they were used as stated, although they were just like the rejected ones.

**Fix, in part.** `after_spins` covers the steps that were kept after a leap in pace, if a step or a sighting has been rejected since and few sightings confirm them. It serves every route, and looks at the last 300 poses.
My first try read only the belief's rejections, and missed those of the screening. The second covered only steps like a rejected one. A tester, a model, then showed a spin of 4 s, in which the solve rejects the sightings instead.

| that spin, on real processes | poses over 6 sigma off |
| --- | --- |
| `/v1/pose` of 0.5.0, with covers of its own | 0 of 10 with sightings 0.3 s late or two a second; 1 of 10 and 1 of 4 with them 1 s late |
| a solve, with no cover | 10 of 10; 5 of 6; 9 of 9 |
| now, 0.3 s late | 0 of 7 |
| now, two a second | 1 of 6, 6 of 6 and 0 of 4, at up to 168 sigma |
| now, 1 s late | 1 of 9 and 2 of 10, at up to 82 sigma |

**It is still open** for the last two, where `/v1/pose` is worse than it was. I did not trace them. The counts vary from run to run.

**Tests.** `test_once_late_sightings_show_a_spin_the_steps_since_are_covered_too` and the next two, in `tests/engines/clustered/fleet/test_every_route.py`. The third is expected to fail.
