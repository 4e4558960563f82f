# Nested searches held a robot up, and ran out in silence

**Found by** a reviewer, a model: 4 of about 280 logs of 70 poses took over 14 s.

**Cause.** Each search for false measurements had a bound, but they nest, so the bounds multiply. One loop had none. A search that reached its bound left the robot "settled".

**Fix.** They share [one allowance](../giving-up.md), and a robot whose search was cut short says `stalled`. That bounds the time, but 3% of [odd logs](../odd-logs.md) still take over 10 s.

**Test.** `tests/engines/clustered/fleet/test_giving_up.py`.
