# Two false closures put a robot 155 m off, against a true survey

**Found by** the lead developer, a model, in random mines with 10% false closures.

**How it showed.** A robot with no prior was joined to the map by two false closures of one run. The survey of a tag that it alone saw was rejected, at a χ² of 4.6 million.

**Cause.** A short run that alone joins two frames went out if as many closures or priors contradicted it. Surveys weren't counted, and one survey can't hold a frame, so it never won a vote.

**What failed.** We first let the survey outweigh the run. A tester, a model, showed that one false survey then threw out four true closures, and was believed, 762 sigma off.

**Fix.** The closures stay. If they are within 16 poses of each other, and so may be one mistake, they and the survey are a conflict, and error bars cover both (`runs.against_surveys`).

**Left.** The true survey is still rejected, and the means are still 155 m off, so the audit fails that answer. If the survey is the false one, it may call the error bars inflated.

**Tests.** `tests/outliers/test_short_runs.py`, with an expected failure.

**Since then.** It is [a limit](../limits.md): the twin worlds have one answer, which lists the conflict and covers both.
