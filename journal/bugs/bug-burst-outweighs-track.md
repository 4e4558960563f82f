# Eight misread frames outweighed a tag's 200 true sightings

**Found by** the lead, a model, while writing a test for [a regression](bug-tag-in-anothers-bracket.md). 0.4.1 has it too.

**How it showed.** A reader takes one tag for another in eight frames in a row. In two of four such drives the other tag was given at the misread spot, 28 m from its own. It was `disputed`
and its error bar covered both, but its true track was the one that was set aside.

**Cause.** A place's support in a sum was read from the diagonal of the lengths that end there. A length in a tree also moves every landmark beyond it, so a tag in the middle of the tree had the
information of its neighbours.

**Fix.** Where places compete, the support is the information against a move of that one landmark (`Ends.own_information`).

**Cost.** One Jacobian for each sum that holds a contested tag. It was not timed.

**Test.** `test_a_few_misread_frames_in_a_row_dispute_nothing`.
