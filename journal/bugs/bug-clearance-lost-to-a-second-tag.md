# A spare tag took a route's room away

**Found by** a tester, a model, on real processes.

**How it showed.** With tags every 28 m, a spare 0.2 m beside one turned +0.82 m into -0.09 m. One that hung 1 m over another gave -23.5 m.

**Cause.** The heading came from the next tag only if no second one was in sight, however short the line to that second one was.

**Fix.** Tags out of sight are always offered too, nearest first, up to one that is 15 m off in plan. The offers stop once the best line errs three times more across than along, since a turn of the map stretches no line.
Offering them without that stop was rejected on paper: a well surveyed tag of another robot would then steady a dock that is good to three degrees. A first version measured the 15 m in space, and the property test showed that a tag on the level above then took the place.
A further tag that is badly placed still costs room where it is the nearest, because a vehicle may steer by it.

**Test.** `test_further_tags_cost_no_room_and_get_no_right_drawing_refused` and `test_a_good_tag_out_of_sight_does_not_steady_tags_that_turn_together`.
