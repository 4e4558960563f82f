# A stop and a resume turned a broken promise into a held one

**Found** by stopping two machines while robots on 1.9 kbps links settled. They needed over 30 s. The same command resumed them, and the report said "held, settled in 13.7 s", with no word of the stop.

**Cause.** A machine's start counts as a fault, and a fault starts the settling again. But the robots keep all that they had reached before it.

**Fix.** `run.json` notes when the settling has begun. A machine that resumes notes a stop, since a power cut leaves no time to do so beforehand. The report lists each stop.
After one in the settling it gives no settle time, and promise 4 is unchecked, unless it is broken even with that head start.

**What lost.** Adding the two parts' times. A power cut doesn't say when the first ended, and a restart's cost would be charged to the fleet or left out, either of which is another experiment.

**Tests.** `test_a_fleet_that_is_stopped_as_it_settles_is_not_timed_from_its_return` and `test_the_report_tells_of_a_stop_and_times_no_settling_across_one`.

## Fixed radios made the staleness zero

The report's median staleness was 0.0 s in any mine with more radios than vehicles, since nobody lags a radio, and each counted as an owner. Now a lag of zero is a draw only between an owner's first measurement and its last,
which also leaves out a vehicle whose battery has died. Two linked vehicles show 11.2 s without radios, and 8.8 s with them. The test is `test_only_owners_that_are_measuring_give_draws_of_staleness`.
