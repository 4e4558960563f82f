# Two false closures put a robot 155 m off, against a true survey

**Found by** the lead developer, a model, in random mines with 10% false closures.

**How it showed.** A robot with no prior was joined to the map by two false closures of one run. The survey of a tag that it alone saw was rejected, at a χ² of 4.6 million.

**Cause.** A short run that alone joins two frames went out if as many closures or priors contradicted it. Surveys weren't counted, and one survey can't hold a frame, so it never won a vote.

**Fix.** A survey weighs as much as a whole run there, as it does in every other vote (`runs.unconfirmed`). The path stays in a local frame, hinged on that tag.

**Cost.** Up to four true closures that are a robot's only link give way to one false survey, which is then believed. That misplaces one tag, where the old rule misplaced a robot's whole map.

**Not done.** One shared tag doesn't count so, since a tag that has moved would then cost true closures.

**Test.** `tests/outliers/test_short_runs.py`.
