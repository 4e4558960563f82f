# Three ways in which the wrong drive kept an id

**Found by** a tester, a model, on real processes. All came with the first fix for a newcomer, and none was released. A first drive that a peer had heard in a short contact lost to a new one. An idle original cast out the copy that had carried its log on. A vehicle that had restarted out of range lost to a spare.

**Cause.** A life counted as unheard until it said otherwise, every life could be alone, and a running life cast out all its copies.

**Fix.** See [who keeps an id](../who-keeps-an-id.md).

**Test.** The last three in `test_used_ids.py`.
