# W15: exact repeats of sightings, and of old closures, counted again

**Found by** the maps' tester and the stress tester, both models.

**How it showed.** Four copies of each sighting gave 0.58 of the right sigma, if they were `trusted` or over 48 tags were in view.
A closure counted twice once 4,096 others had come between.

**Cause.** Sightings were compared after the early returns of screening, and only with those in use, so a copy of a lone glimpse
counted too. Other measurements were compared with the last 4,096, or after a restart the last 64.

**Fix.** Sightings are compared first, with all of their pose's. `sensors/screening/repeats.py` keeps a digest of every other measurement, in the notes.
The opposite mistake was there too: a step with the same value and other noise was dropped as a repeat.

**Cost.** 8 bytes of memory and notes for each closure, prior or sighting of a peer. The first start on the notes of 0.3.0 reads
the whole log once, to make the digests. A trusted sighting's copy is listed as rejected, as a trusted closure's is.

**Test.** `tests/engines/clustered/test_repeats.py`.
