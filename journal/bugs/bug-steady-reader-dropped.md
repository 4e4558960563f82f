# A steady reader at 100 kbps is dropped as silent

**Found by** a tester, a model.

**How it showed.** A caller on loopback, as a forwarder such as `ssh -L` would be, read 1,250 bytes of a 5.5 MB answer every 0.1 s. The answer was cut off at 3.9 MB. At 800 kbps it came whole. A real slow link, whose send buffer may stay smaller, was not tried.

**Cause.** By reading: `Readers.stream` gives one `write` 60 s. Linux wakes a writer only when a third of its 4 MiB send buffer is free, which takes longer.

**Fix.** `TCP_NOTSENT_LOWAT` lets the kernel hold only one unsent part, so each part that is read shows.

**Test.** `tests/robot/test_sharing_a_robot.py::test_a_slow_reader_that_never_pauses_is_not_dropped`.
