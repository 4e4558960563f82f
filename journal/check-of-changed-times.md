# A check of the tests, judges and promises that changed after e5714dc

By a checker, a model, who wrote none of the changes. It covers the commits up to cdca4f3. For each it asks whether the old one was wrong, and whether the new one is as strict. No scenario changed.

## Refused

After the check, the authors undid or mended all four.

**`protection_m` now doubts only stands of 8 s or more** (b4ac912). The reason given is that no lift is quicker, but odometry can also freeze while the vehicle drives on. In these runs in virtual time, it gave only noise for some seconds in a tunnel with no tags:

| frozen for | speed, m/s | last pose off by, m | level at b786bef | level now, m |
| --- | --- | --- | --- | --- |
| 5 s | 1 | 4.9 | null | 0.19 |
| 5 s | 2 | 9.9 | null | 0.23 |
| 6 s | 1 | 6.0 | null | 0.19 |
| 7 s | 2 | 13.6 | null | 0.18 |
| 9 s | 1 | 8.9 | null | null |
| 12 s | 1 | 11.9 | null | null |

The old promise was cautious, but right. One lead holds for both versions: if the wheels stick while the gyro still follows a bend, the level mostly stays finite, as 0.15 m for a miss of 11.9 m after 12 s.

**A slow disk may now delay queries that need a solve of peers' news.** The README lists that as a bug, so the promise should not allow it. It has no test.

**Case (19, 2) of `test_true_ones_are_kept_where_only_lone_sightings` was dropped** (4c3077c). It now fails, with three true surveys rejected, and should be an expected failure.

**The README dropped the false g2o edge into a later drive,** though a test still marks it as an open bug.

## The judges

False anchors that only check each other now excuse a miss of any size. The old audit was wrong: it failed the only answer that suits a mine in which those anchors are true. These answers were planted, 5 m from the truth:

| false surveys in use | true anchors rejected | the audit now |
| --- | --- | --- |
| 3 | 1 prior, or 2 surveys | passes, where it failed |
| 3 | 3 surveys, or 3 priors | fails, as the tie is not covered |
| 3 | 4 surveys, 5 priors, or 2 of each | fails |
| 2 | 2 or 3 surveys | fails, as before |
| 3, and sigmas 10% too small | 1 prior | fails |
| 3, and a tag 2 cm from the batch | 1 prior | fails |

The judge of clearances and the twin engine are stricter. For a machine that has returned, the audit has no upper bound on the ages of what was due before. It has lost those acknowledgements, so the old bound was wrong. That change was only read, and nothing was planted.

## Tests that are accepted, by reading

- `test_no_write_holds_up_the_status` waits 60 s for 3. The write is held until the status returns, so it is as strict.
- A small query must now be the second of 11 on a made-up clock, where it had to be among the first 30 of 41. It no longer goes through HTTP.
- Three expected failures about drawings became tests that two mines give one input. No code could serve both. The default answers are unchanged.
- Exact detections in a bag differ by nanometres, since equal digits now count once.
- A search at its bound on passes must now finish, with the same answer.
- Ports come from below the system's own range, and are held. That removes a race. Other changes remove marks, make them strict or add cases.

No new test in the default suite was found to depend on timing. Two that start real fleets passed four times each on busy cores. `test_ports_stay_free` needs over 800 open files.
Among the long tests, `test_a_robots_page_gives_ages` may race with the page's own poll, which can put back an older answer. That was not seen.

## Three fixes, tried again

| trial | outcome |
| --- | --- |
| two folders in turn, with days cut short | refused, as it should be |
| a stopped branch, whose parent has gone on | resumes |
| a late log after a day of release 0.4.2, and a further shift | every stamp is right. A late log that is added to the further shift is refused as a repeat |
| a killed fleet, an emptied disk, and a sound or damaged `seen-seqs.json` | the log is fed again. So it is at b786bef, and this trial shows only that nothing broke |
| five robots in 3D under faults, with 1,357 calls and 7,458 checks | no variance is negative or too small. Five alarms were the checker's own: it takes a tag that has only surveys to be outside the mine's frame |
| 30 new chains that swing between two surveys, in virtual time | none fails, where 21 did |
