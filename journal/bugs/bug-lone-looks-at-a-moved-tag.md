# Each robot rejected its one look at a moved tag

**Found by** the sweep of small fleets, at seeds 7300066 and 7400066. Their cameras look about once in four seconds.

**How it showed.** A tag was 27 and 99 sigma off, and not disputed. A central test with all the data shows those moves by 14 and 77 sigma.

**Cause.** Each robot had a few looks at the old place and one at the new. Screening took that one for a false sighting, and a rejection by the owner is final: peers get its `seq`, and not its value.
So no belief could see that the robots' rejected looks all agreed.

**Wrong guess.** That the gate for a move was too high. Lowering it changed nothing, since the judge never had the looks.

**Fix.** If a track has four looks or fewer, the owner floods the one that fails as a doubtful sighting, and the judge decides. Both fleets are now within 2.3 sigma.

**Cost.** One single and one conditional for each false sighting in so short a track. A sound camera has none, and a camera that looks several times a second has hardly any such tracks.

**Test.** `test_a_move_that_each_robot_has_one_look_of_is_covered`.
