# K49, K38, N11: three entries that were looked at, and changed nothing

All are from the project's own records, or from a model's reading of the code.

| entry | finding |
| --- | --- |
| K49: a wiped robot that is cut off while it fetches the map answers 503 for 5 s more | it can't tell a cut from a flapping link until it has heard nothing for that long. A shorter wait would have it answer from half a map at each flap. By reading |
| K38: other measurements under used `seq`s stall a robot for good | no batch solution over its peers' evidence exists; see [the limits](limits.md). The manual's repair works, which `test_other_log.py` shows |
| N11: fits for conditionals and own poses don't look at whether they converged | they are of path whose fit has converged before, or it would be neither summed nor a factor. None of 232 failed in the tests of rough sensors, slips, twins and weightless steps |
