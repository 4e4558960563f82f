# Slips that only lone sightings show were believed

**Found by** the seeded small fleets.

**How it showed.** With a rough camera or ranges alone, stuck or spinning wheels left poses 6 to 242 sigma off, and true surveys were rejected.

**Cause.** The owner can't fit such sightings, and the judge doubted only odometry that no tag spans.

**Fix.** [The judge proposes stands and shifts among lone sightings](../suspect-steps.md#where-the-owner-cant-test-its-steps).

**Test.** `test_a_slip_that_its_owner_cannot_test_is_covered`.
