# A long log that was shared twice lost all that only the second life had shared

**Found by** a developer, a model, who ran aimed schedules with `MOST_UNSUMMED` at 100. The search's logs are too short to reach 10,000, so it had never met this. Real logs reach it in five minutes.

**How it showed.** A robot is wiped, is fed again away from its old peers, and dies before the groups meet. Its new peers lose all of its sealed sum that the first life had not shared: 2,084 measurements in the test. The lives need not cut differently.

**Cause.** A sealed sum is dropped whole. Its custodian adds the rest again, but that is its owner.

**Fix.** A dropped sum of one robot is now a candidate in the [choice between tellings](bug-shorter-sum-wins.md). And a robot that has joined a shift late, or knows of an earlier life, leaves copies of its sealed terms with a neighbour (`sums/deposits.py`). That one adds them again if the custodian is gone.

**What failed.** Copies of whole terms: each needs the one before, so one overlap lost all that followed. Pieces and joints now go apart. And the neighbour added terms that their owner had since issued raw, as soon as the owner restarted, which changed a variance by 0.18%.

**Not chosen.** Making the neighbour the custodian. If it drove off, hours of terms would be flooded.

**Cost.** 2 kB/s on one link until the copies are through, newest first, and their room in the neighbour's notes. A fleet that starts together, in range, sends none.

**Left.** A copy is sent once, and nothing waits for it. So the loss remains if the owner dies within seconds, or the neighbour is gone too.

**Tests.** The `long` cases and the last test of `tests/engines/clustered/fleet/test_two_tellings.py`.

**Since then** every term has acknowledged copies, and [receipts](../receipts.md) have replaced these deposits.
