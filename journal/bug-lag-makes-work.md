# K33 (root cause E): lag makes more work. Open

**Found by** runs of 400 robots, and traced by the reader of the code, a model.

**How it shows.** A post that comes late looks like a pause. That cuts a small term and starts the 18 s after which a term is flooded, so a custodian that is short of CPU makes work for every robot.

**What was tried.** Nothing was landed. Stopping the timer while the custodian says that it is working was thought through, and dropped: two robots whose letters to each other are lost
would both be working, and wait for ever. Holding terms while out of sync lengthens the time for which a dead robot's path is on its disk alone. Either needs runs of 400 overloaded robots to
judge, and four cores were to be had.

**Seen since.** `driftmap check chaos` with 48 robots on five shared cores: snapshots took 10 to 19 s and the 30 s were missed, but all robots agreed 73 s after the end. With 16 robots that seed held. On seed 4417 a robot was wiped 4 s before the end, and ten of its closures came between 30 and 42 s (K44).

**Next.** The front knows when its engine is behind. It could say so in its list of links, as it now says what it has acknowledged, and owners could hold their timers for just that long.

**Test.** `test_a_custodian_that_is_short_of_time_makes_no_more_work_for_others` in `tests/engines/clustered/fleet/test_settled.py`, an expected failure.
