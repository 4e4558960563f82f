# A true tag beside a more often read one was erased

**Found by** a tester of false measurements, a model. It came with the fix for misread tags (W3).

**How it showed.** A tag 20 cm from another, and read a twentieth as often, lost all of its 67 sightings and was in no map.

**Cause.** Each sighting was compared alone with the other tag's spot, and one alone is good to only 30 cm or so.

**Fix.** The sightings with one id that are taken for one tag are then tested together, in a fit without them. If their mean is off that tag, they stay.

**Not chosen.** Sending all of them to the judge brings back the growth of memory with misreadings (T1).

**Left.** Tags a few centimetres apart, of which one is seldom read, still can't be told from a misreading within one piece.

**Cost.** One more fit in each screening that finds a misreading.

**Test.** `tests/engines/clustered/fleet/test_near_tags.py`.
