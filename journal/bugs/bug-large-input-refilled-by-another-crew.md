# Another crew's day passes for the last shift's large input

**Found by** a tester, a model, on real processes.

**How it showed.** Two crews take turns, and each day's logs are put in one folder of over 1 GiB. On Wednesday, `up today --from DIR` resumes Tuesday's shift with Wednesday's logs.
Nobody hands over, so Wednesday's crew has none of Tuesday's 1,230 measurements, and 3 tags of 8. With `run` it is a new shift, but `export` stamps Tuesday's paths a day late.
A smaller folder, which is copied, gives the whole map and the right stamps.

**Cause.** `has_fed` in `fleet/folders/inputs.py` compares only the logs of the robots in the input as it is now. Those have not worked in the last shift, so nothing differs.
`kept_source` then takes the refilled input for the last shift's. This is what [the earlier fix](bug-large-input-refilled.md) left open.

**Fix.** `run.json` keeps the robots of an input that is not copied. An input that lacks one of them has been refilled. A folder of an earlier release has no such list, and is judged as before.

**Tests.** `test_the_other_crews_day_is_the_next_shift` and `test_the_other_crews_day_leaves_the_last_ones_clock`.
