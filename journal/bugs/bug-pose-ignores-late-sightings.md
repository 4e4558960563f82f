# `/v1/pose` ignores late sightings

**Found by** a tester, a model.

**How it showed.** With a detector that was 0.5 s late, a spin left 47 of 48 poses over 5 sigma off.

**Cause.** A sighting was checked only if its pose was among the last 64 measurements, and was otherwise passed over.

**Fix.** The track goes back along the steps to the sighting's pose, and waits for a solve if it cannot. The solve had [a fault of its own](bug-untested-steps-of-a-spin.md).

**Test.** `test_every_route_agrees_with_a_full_solve`, in `tests/engines/clustered/fleet/test_every_route.py`.
