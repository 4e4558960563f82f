# A test's robot finds its UDP port taken

**Found by** CI at b786befa, where it was the one failure among 4,685 tests. The same commit had just passed.

**How it showed.** In `test_a_relay_with_no_simulator_joins_two_robots_that_name_only_it`, one of three robots refused connections for 30 s. The test threw the robot's output away.

**The cause,** as far as it can be known without that output. `--port` serves TCP and UDP, and the test reserved it for TCP alone. The system draws both from one range, and the fleets of other tests hold
hundreds of UDP sockets. A robot whose UDP port is taken says so and exits. With 500 such sockets open, 19 of 1,500 ports that were reserved in that way were taken.

Five other files chose a port, closed it and then started a robot on it, which loses the same race more seldom.

**The fix.** `tests/ports.py` gives out ports below the range that a system draws from, and keeps other tests off each one until its test ends. The test now prints what its robots said.

**The test** is `tests/test_ports.py`.
