# A data set as a further shift tied its tags to the wrong tags

**Found by** a tester of files, a model.

**How it showed.** Two days with negative tag ids, the second of which saw fewer tags: 8 m off, with exit 0.

**Cause.** Such keys are numbered by their rank in one file. Symbols go by their index only if the file has one letter, which is the same mistake.

**Fix.** The record of the earlier shifts has every landmark's key. A later data set takes the ids that its keys had, and a free one where its own was another key's.

**Not chosen.** Ids that depend on the key alone need no record, but the logs of existing folders have the ranks.

**Left.** A folder of 0.3.0 remembers the keys of its last shift alone. `convert` forgets them, so convert no day that is to follow another by such ids.

**Test.** The second in `tests/fleet/test_export_of_days.py`. **Cost.** None.
