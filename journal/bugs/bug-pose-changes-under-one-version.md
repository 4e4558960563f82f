# Answers change under one `belief_version`

**Found by** a tester, a model.

**How it showed.** `/v1/pose` moved by 28 m, and `settled` turned true, while `/v1/pulse` slept.

**Cause.** The version changed when a step began, and not when it ended, nor at a new fix, nor when the exchange alone changed `settled`.

**Fix.** It changes at the end of a step and with `settled`. The front keeps the first pose that it gave under each version.

**Test.** `test_the_version_changes_when_only_the_exchange_unsettles_a_robot` and `test_every_route_agrees_with_a_full_solve`, in `tests/engines/clustered/fleet/test_every_route.py`.
