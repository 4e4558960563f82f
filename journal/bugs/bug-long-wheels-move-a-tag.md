# Long wheels disputed a sound tag

**Found by** a tester, a model, within the hour of [the new test for moves](../moves-by-all-sightings.md).

**How it showed.** With wheels 2% long and tags 12 m apart, a sound tag was disputed in 3 of 12 drives.

**Cause.** The test ran on the measurements as stated, in which a scale strains each track from end to end. I had counted on that making many tags fail, and not just one.

**Fix.** A move must also fail the gate when each robot that saw the tag is given a wheel scale and a gyro's bias.

**Test.** `test_long_wheels_dispute_no_sound_tag`.
