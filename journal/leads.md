# Leads that have no test

Testers and fixers, all models, saw these once, or in virtual time only, or too late. None is traced unless it says so. The README lists them.

| lead | what is known |
| --- | --- |
| after wipes, robots settled without 10 closures between live robots | seen once; a restart brought them back |
| search seed 4400238 (3D) takes over 4 minutes of CPU | the time is in screening the path. It is the same with the old length of joints, and with no test for skids |
| search seeds 4400022 and 12001317 believe a wrong survey, at 760 and 420 sigma | they look like [a survey that nobody can check](bug-unsighted-wrong-survey.md). Neither is frozen |
| with ranges alone and a scale error of 5%, solves are 7 to 15 times slower than in 0.4.0 | virtual time only. Some fleets with ranges alone stay `stalled` |
| sightings correlated at 0.99999 gave poses 20 m off | |
| `relative` between own poses is 20 to 200 times too wide one way | with odometry that has little side slip |
| honest negative ranges near a tag are rejected | |
| days of 0.3.0 lose their clocks in exports | those that it left in another folder, and those that 0.4.0 has since noted as zero |
| a day with a single letter is cut into parts | one letter is one trajectory |
| the audit of over 800,000 measurements drops closures to a pose that only closures name | by the code; see `bug-audit-drops-named-pose.md` |

## From the last tester of the operator's tools

- `peer_age_s` was 7 s too young in three answers, after a peer restarted on an old disk. Seen once.
- A machine that starts alone changes its `fleet_id` when another joins, and a fault that is posted with the first gets 422. Seen once.
- By reading: a feed that stalls for 180 s keeps `wait_until_settled` raising after it recovers, and `--overwrite` now clears a folder named `receipts`.
