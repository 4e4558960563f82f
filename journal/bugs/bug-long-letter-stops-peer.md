# X2: a true closure killed the peer that it named, with a long answer

**Found by** the tester of the clients, a model. An answer that named many 63-bit tags was 1,098 bytes, over a letter's limit. The owner asked again after each start.

**Cause.** A single item could be of any length.

**Fix.** An item may go in parts, on a channel of its own.

**Half of it was lost.** The first commit had the channels and the parts, but nothing called them, and its test file was missing. Running the tester's script again showed it.

**Test.** `tests/engines/clustered/fleet/test_odd_closures.py`. **Cost.** None.
