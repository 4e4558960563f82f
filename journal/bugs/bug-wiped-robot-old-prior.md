# W5 (N6): a wiped robot on raw path kept the prior of its former life

**Found by** the faults' tester, a model, and by a model that read the code.

**How it showed.** A robot in an untagged tunnel lost its disk, and was started 200 m away from `seq` 0. It said `settled`,
161 m off with a sigma of 3 cm. With only the prior corrected, it was 5 m off its own log.

**Cause.** Only terms had marks. Raw pieces were compared with the log and replaced, but singles were not, so the old
prior counted as issued. Pieces were not compared at all if the log came back before they did.

**Fix.** One rule for all that a life has shared: a log that differs stalls the robot, and leaves its records alone. Raw path
has marks as terms do. `identity/earlier.py` compares every earlier piece and single that the notes don't vouch for.

**What lost.** Replacing the singles too. Peers' closures name poses of the old path, and would tie the new one to them.
A difference that shows late would also have withdrawn evidence before the stall.

**Cost.** A raw piece costs a sync of the notes, and a raw robot a record of marks. A robot with only raw path, which used to carry on with
other measurements, stalls as the manual says.

**A second find,** by a tester, a model: other sigmas were ignored. A mark was a checksum of eight measurements, so in summed path most changes went
unnoticed. It is now of the whole log so far. The notes keep one for each 1,024 measurements, so a start reads little. That costs one more read of each measurement,
and of the whole log once after an upgrade. Marks of 0.3.0 stay samples.

The next tester showed two more things. A robot that drove on made a mark only every 10,000 measurements, so another route in its last two minutes went unnoticed, 10 cm off. Now
every term has a mark, which is one more short record to every robot: 4% more bytes for 40 robots of `underfold`. The last terms before a pause have none until the robot is done. And my checksum told `-0.0` from `0`, which stalled a robot on the same measurements.

**Tests.** `test_other_raw_log.py` and `test_other_log.py` in `tests/engines/clustered/fleet`.

**Since then.** This check was the owner's alone, and missed a life that began out of range. Holders now check too: see `../two-logs-of-one-id.md`.
