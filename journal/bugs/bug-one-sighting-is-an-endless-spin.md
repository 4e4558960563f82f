# One false sighting gave sigmas of 75 m

**Found by** a tester, a model, within the hour of [the new cover](../suspect-steps.md).

**How it showed.** The last sighting before an untagged tunnel was 40 cm too long, and was rejected. Poses along 55 m of tunnel then had sigmas of up to 75 m, where 0.5 m was right.

**Cause.** That sighting counted as the witness of a slip, and no tag came to clear the steps after it. So all of them might be wholly wrong.

**Fix.** A slip is taken to go on where no tag spans it only if there is a second sign: a rejected step, a second tag, or a change in odometry's own pace that explains the sighting.
I first took the pace from the one stretch before the last look that is in. A second tester showed wheels that had stuck earlier, at 14 sigma, so it is now any pace as far back as sightings can hide a slip.

**Test.** `test_a_false_last_sighting_widens_no_blind_path`.
