# Two false sightings that agreed joined two frames against their surveys

**Found by** a model, with a seeded test.

**How it showed.** Among 30 scattered false sightings, two agreed by chance. They joined two local frames, whose surveys then disagreed, and were both rejected.

**Cause.** Only other strays counted against a join by a few sightings.

**Fix.** Where strays are many, so do the surveys that disagree across that join.

**Tests.** `test_two_false_sightings_that_agree_join_no_local_frames_against_their_surveys`.
