# Sound steps from keyframes listed a conflict at a stand

**Found by** a model, in the controls of a sweep: 3 of 13 sound fleets with keyframes listed one.

**Cause.** A doubtful step is covered if it outruns those beside it by half. Every step from a keyframe is doubtful, and at a stand their lengths are all noise. While a conflict is listed, every `/v1/pose` waits for a solve.

**Fix.** The excess must also be more than the step's noise explains.

**Test.** `test_sound_steps_from_keyframes_list_no_conflict_at_a_stand`.
