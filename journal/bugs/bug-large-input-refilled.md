# An input over 1 GiB that was refilled passed for the last shift's too

**Found by** a tester of the operator's tools, a model. Day 1 was put on day 2's clock for good, and a robot with a lost disk had the new day taken for its old log.

**Cause.** Such an input is named and not copied, and whatever was at that name was believed.

**Fix.** It is compared with the logs before it is used, and `run.json` keeps its clock, grid and tunnels. If it has been refilled, that shift's truth is gone, and
later audits do without.

**Test.** `test_an_input_that_was_too_large_to_copy_may_be_refilled`. **Cost.** `export`, `audit` and `--from` read such an input once more.
