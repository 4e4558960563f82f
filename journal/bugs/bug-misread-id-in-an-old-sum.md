# A misread id that 0.3.0 had summed outweighed its true survey

**Found by** the tester under stress, a model, as a lead.

**How it showed.** Release 0.3.0 took three sightings with one wrong id for a track, and summed them. After the upgrade that tag was still 48 m off with a sigma of 4 cm, and its survey was rejected.
With one such sighting, or if a robot had really passed the tag, the map was right.

**Cause.** A sum can't be screened again, and any sum outweighed any survey. The judge could already tell that a faint landmark of a sum, at the very spot of another, is a misreading. But it asked that only when a second track disagreed.

**Fix.** A survey that fails raises the same question. The summed sightings then become anonymous, and the survey places the tag. It needs no owner, so it works for a robot that is gone.

**What is left.** With no survey and no true sighting of that id, the false tag stays in the map until one comes. That is [a limit](../limits.md), and the status names the tag.

**Test.** `tests/engines/clustered/release_0_3/test_misread_ids.py`.
