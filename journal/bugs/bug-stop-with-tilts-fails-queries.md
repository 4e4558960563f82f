# A stop out of sight of tags made planners' queries fail

**Found by** a tester, a model, within the hour of [the fix for lifts](bug-lift-beyond-its-protection.md).

**How it showed.** A 3D robot with tilts stopped for 5 s where it saw no tag. `/v1/nearby` then answered 500.

**Cause.** Protection levels now allow for such a stand, and took every claim to be over one pose or tag. A stretch with tilts also has rows and columns for the direction up.

**Fix.** Only the rows of its steps can be at fault.

**Test.** `tests/verdicts/test_a_stop_in_a_blind_tunnel.py`.
