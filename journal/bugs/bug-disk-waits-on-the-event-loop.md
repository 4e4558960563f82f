# A slow disk stops the status and `/v1/pose`

**Found by** a tester, a model. With syncs of 2 s, a post of 40,000 measurements makes both wait 2 s, several times. In posts of 10,000 they wait 0.09
s. With writes of 0.2 s and a peer that drives, they and `/v1/map` wait 1.9 s.

**Cause.** `Front._acknowledge` syncs the log's ceiling on the event loop, and `Front.take_events` writes the archive there.

**Fix.** Disk threads write both. The archive shares memory with the exchange, so the radio waits while that is lent, as it did before. A commit alone on a thread would have blocked the loop's next read. It costs a change of threads for each save, which was not measured. A pose that needs a solve still waits until what it rests on is saved.

**Test.** `test_no_write_holds_up_the_status`.
