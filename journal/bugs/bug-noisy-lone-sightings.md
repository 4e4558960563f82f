# A noisy camera among lone sightings was not covered

**Found by** the seeded small fleets 152, 100072 and 100392.

**How it showed.** A camera that looked seldom, or gave ranges alone, was 2.4 to 5.3 times noisier than it stated. Answers were 6.6 to 6.8 sigma off, and up to 158 true sightings were rejected.

**Cause.** The one `noise_scale` is the mean over all robots, shifts and axes, and counts only what has passed the gate. With 5.3 times the noise it was 1.23.

**Fix.** [Each drive's lone sightings show their own variance](../lone-sightings.md#noise). The three are within 3.6 sigma, and lose nothing.

**Tests.** `test_an_error_of_ranges_alone_is_covered`, and the noisy camera of `test_a_drawn_fleet_covers_the_truth`.
