# A tag that was hung in another's bracket was never disputed

**Found by** the tester of plain use, a model.

**How it showed.** Two tags are put back in each other's brackets in mid-shift, or one is hung where a retired one was. Hundreds of sightings put it 23 m from its old
place. The map gave the old place to 5 cm, `nearby` left out the tag that the robot was looking at, and all said "settled".

**Cause.** Any second place at another landmark's spot was taken for a misreading of that landmark, however long its track.

**Fix.** It is a misreading only while the other tag is still seen there. Three pieces or ten lone sightings dispute it, if they lie before or after all their robots' sightings of the other tag at that spot. So does a sum that
holds it about as well as its other tags.

**Cost.** A reader that gets one id wrong for a whole pass may get that id disputed, with a wide error bar. Sums keep no times, so there it can't be told from a move, and of the two mistakes this is the safe one.
Where a sum holds many passes of the old tag and then the new one, the dispute comes late. The audit still accepts either answer at another tag's spot.

**Test.** `test_a_tag_in_anothers_bracket_is_disputed`, in `tests/engines/clustered/fleet/test_other_brackets.py`. The tester's `swap` and `bracket` hold on real processes.

**Two wrong tries.** We first took any track with an eighth of its piece's usual information for a whole one. The tester of that fix, a model, showed that four misread frames at close range passed, and gave a good tag a sigma
of 11 m. Asking for half of the other tag's information mended that, but not its second case: with two sightings a second, one misread is a typical track, and 13 of 24 tags were disputed. Information can't count
sightings; the order along a path can. `test_a_few_misread_frames_in_a_row_dispute_nothing` and `test_nor_do_single_misreads_where_sightings_are_rare` show both.
