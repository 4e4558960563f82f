# A lone robot lost a peer that came back at a new address

**Found by** the tester of files, a model. It was a lead from reading.

**Cause.** `driftmap robot --peer` looked a name up once.

**Fix.** Names are looked up every 10 s, off the event loop.

**Test.** `tests/robot/test_addresses_and_origins.py`. **Cost.** None.
