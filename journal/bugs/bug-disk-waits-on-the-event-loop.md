# A slow disk stops the status and `/v1/pose`

**Found by** a tester, a model. With syncs of 2 s, a post of 40,000 measurements makes both wait 2 s, several times. In posts of 10,000 they wait 0.09
s. With writes of 0.2 s and a peer that drives, they and `/v1/map` wait 1.9 s.

**Cause.** `Front._acknowledge` syncs the log's ceiling on the event loop, and `Front.take_events` writes the archive there.

**Open.** `test_no_write_holds_up_the_status` shows it, as an expected failure.
