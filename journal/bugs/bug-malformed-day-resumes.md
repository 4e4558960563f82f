# `up --from` resumed yesterday's shift when today's input was malformed

**Found by** a tester of the operator's tools, a model. A file had a cut-off last line. The fleet came up, said that it had played the input, and exited 0 with none of it fed.

**Cause.** Every refusal of the reader was taken to mean that the original had gone, in which case the folder's copy is used.

**Fix.** The copy is used only if the path is not there.

**Test.** `test_a_malformed_day_is_refused_and_one_that_has_gone_is_resumed`. **Cost.** None.
