# A dead robot's closures did not follow a renamed drive

**Found by** a tester, a model, on real processes. Of ten closures to a new drive, seven were lost. Three stayed in use under the first drive's name, so the answer was 6 m from the batch of its stated evidence.

**Cause.** Only an owner could redirect. A sum fell with any outcast in its head, but a flooded term only with its record's author.

**Fix.** A term now falls with the drive that answered it, and counts again under that drive's new id. `rename` keeps the ends of such closures, so the renamed robot's poses have their forces.

**Test.** `test_two_drives.py`, `test_a_dead_owners_path_and_closures_outlast_the_rename`.
