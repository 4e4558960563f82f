# A tag that was hung in another's bracket was never disputed

**Found by** the tester of plain use, a model.

**How it showed.** Two tags are put back in each other's brackets in mid-shift, or one is hung where a retired one was. Hundreds of sightings put it 23 m from its old
place. The map gave the old place to 5 cm, `nearby` left out the tag that the robot was looking at, and all said "settled".

**Cause.** Any second place at another landmark's spot was taken for a misreading of that landmark, however long its track.

**Fix.** Only scattered sightings are. A piece that holds the tag about as well as its other tags disputes it, and so do ten lone sightings of one robot with none of the other tag between them.

**Cost.** A reader that gets one id wrong for a whole pass now gets that id disputed, with a wide error bar. Sums keep no times, so that can't be told from a move, and of the two mistakes this is the safe one.
`test_a_misread_track_is_private_and_bends_nothing` asserted no dispute, and now asserts this one. The audit still accepts either answer at another tag's spot.

**Test.** `test_a_tag_in_anothers_bracket_is_disputed`, in `tests/engines/clustered/fleet/test_other_brackets.py`. The tester's `swap` and `bracket` hold on real processes.

**A regression.** The tester of this fix, a model, showed that 4 to 8 misread frames in a row, at close range, passed for a whole track, and gave a good tag a sigma of 11 m. A track must now also have half the
information that the same pieces have on the other tag (`test_a_few_misread_frames_in_a_row_dispute_nothing`). So where a sum holds many passes of the old tag and then the new one, the dispute comes late.
