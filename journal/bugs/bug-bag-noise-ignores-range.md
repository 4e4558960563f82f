# A bag's far tags are as sharp as its near ones

**Found by** a tester, a model, on real processes.

**How it showed.** A camera had 1 cm of noise at 2 m and 20 cm at 10 m, and stated none. Its vehicle idled for 40 s by two near tags, and then drove off. In three of three seeds, 20 to 168 true steps were rejected,
the drive fell into 4 to 20 frames, and sound tags were disputed. In two, `/v1/nearby` was up to 17 sigma off. With no idling, seven steps were still rejected.

**Cause.** Every detection got one median scatter, so wherever the vehicle spent most of its time set the noise everywhere. The scatter was also taken along the map's axes, and not along the line of sight, where it is largest.

**Fix.** The scatter is measured along and across the line of sight, in bands of range. A polynomial in the squared range, with no negative term, is fitted to the bands, and a band's weight stops growing at 50 looks.
A running maximum over the bands was thought through. It would widen a sound camera by its luckiest band, and says nothing of a range at which a tag was seen only once.

The tester's script now rejects nothing, and covers every place, on two seeds. The public bags give as many measurements as before, though none of them has tags.
A vehicle that posts one sigma for such a camera itself still misleads the robot.

**A tester broke the first fix.** One false look was alone in its band, and widened every sighting tenfold. Bands now hold at least 15 errors, and gross ones are left out. That left short bags with one band, which fitted any growth, so they get one sigma.

**Tests.** `test_each_sighting_has_the_noise_that_the_bag_shows_at_its_range` and `test_a_far_tags_scatter_costs_no_true_step`.
