# A misreading at a path's last pose placed a tag 31 m off

**Found** in schedule 9300745, when a few more bytes in one record changed who had heard what.

**How it showed.** A tag came into view two poses before a robot's last, and at the last it was read as another. The only robot that had seen the real one was wiped, so nothing contradicted it. One tag of eight was 507 sigma off.

**Cause.** A glimpse counted as misread only at the spot of a tag with three looks, and this one had two.

**Fix.** In a path's last three looks, a lone look also gives way to two. The rule first held everywhere, and then disputed a sound tag where sightings are rare (`test_nor_do_single_misreads_where_sightings_are_rare`).
Even in that wider form, among true tags 0.25 to 4 m apart, each sighted from 1 to 30% of the poses, it rejected none of 44,000 sightings. Nothing more is sent or kept.

**Left.** With one look of each id, either may be the true one, and both stay.

**Test.** `test_a_misreading_at_the_last_pose_goes_though_its_tag_has_had_only_two_looks`.
