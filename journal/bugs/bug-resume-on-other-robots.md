# `up` resumes on a log under another id, which counts twice

**Found by** a tester, a model. After `up day --out live` is stopped, `day/robots/1.jsonl` is renamed to `7.jsonl`. The same command resumes, and all
1,232 measurements count under both ids. Sigmas are 0.74 of the batch's, "settled".

**Cause.** `has_fed` compares only the disks of the new input's robots, and an absent disk agrees with anything. By reading, another day or mine with
other ids passes too.

**Fix.** An input that has a new robot, and lacks one that was fed, is refused. (63d70848)

**Test.** `tests/fleet/test_used_ids.py`.
