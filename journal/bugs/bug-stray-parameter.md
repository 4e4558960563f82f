# `/v1/openapi.json?x=1` was answered

**Found by** the clients' tester, a model.

**Cause.** That call didn't check its parameters.

**Fix.** It gives 422, as for any unknown parameter.

**Test.** `tests/robot/test_taking_turns.py`. **Cost.** None.
