# A planner's forked workers get each other's answers

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A planner attaches with `RunningFleet`, asks once, and then shares its queries out with `multiprocessing`. Each worker has one thread, and calls `fleet.robot(0)` itself. Of 197 answers of `relative`, 167 were another tag's, up to 64 m off, with no error. If the parent asks nothing first, all are right.

**Cause.** A forked child inherits the open socket of each `RobotClient`, and reads whichever reply comes next. `_disown` in `fleet/handle.py` drops only the clients of a `Fleet`.

**Fix.** A client notes its process, and connects again in any other. So a plain `RobotClient` is safe too (`tests/fleet/test_forked_clients.py`), and `Fleet` no longer drops its clients.

**Test.** `tests/fleet/test_outside_programs.py::test_forked_workers_of_an_attached_fleet_get_their_own_answers`.
