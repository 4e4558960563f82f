# A solve trusts the untested steps of a spin

**Found by** a model, while rerunning a tester's script.

**How it showed.** Wheels spin by 1 m in a second, and the detector is 0.5 s late. The solved newest pose was 0.5 m and 20 sigma off, though the solve had rejected the spin's first steps.

**Cause.** The last ten steps had no sighting yet, so they were used as stated, although they were just like the rejected ones.

**Fix.** `after_spins` covers the run of like steps that follows a rejected one, for every route. It looks only at the last 300 poses. My first try read only the belief's rejections, and missed those of the screening.

**Test.** `test_once_late_sightings_show_a_spin_the_steps_since_are_covered_too`, in `tests/engines/clustered/fleet/test_every_route.py`.
