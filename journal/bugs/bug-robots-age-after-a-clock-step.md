# `age_s` ignores a clock that was put right

**Found by** a tester, a model.

**How it showed.** `age_s` was 6 s where 47 s was true.

**Cause.** A report kept the time by the clock as it had been, and holders took the earliest time of all reports of a pose.

**Fix.** The owner corrects the time and reports again. A holder takes each life's newest report.

**Test.** `test_an_age_is_true_once_the_owners_clock_is_put_right`, in `tests/engines/clustered/fleet/test_where_the_others_are.py`.
