# `Fleet.wait_until_settled` returned though a robot had refused its input

**Found by** a tester of the operator's tools, a model. The robot held 52 of 365 measurements, and nothing was printed.

**Cause.** A feed that has given up counts as done, and its reason went only to a scratch log.

**Fix.** `fleet.json` lists it under `refused`, and the wait raises `FleetError`.

**Test.** `test_a_fleet_whose_robot_refuses_the_input_is_not_called_settled`. **Cost.** None.
