# A piece has a moved tag at another place than its joints do

**Found by** the fault search, in schedule 131098.

**How it showed.** A settled robot had a moved tag 454 mm from the batch solution of its evidence, though 11 mm from the truth.

**Cause.** After a lost disk, one piece was a table by itself, of two tags. Such a table states one length, which both places of the tag fitted. The judge gave it the new place, and the joints at both its ends the old one. So the evidence listed old sightings as of the new place.

**Fix.** A table that fits either place goes to the one that its joints have (`evidence/misplaced.py`).

**Test.** Case 131098 of `tests/virtual/test_minorities.py`.
