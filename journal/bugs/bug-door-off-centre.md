# A door that is off centre is lost

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A 6 m drive had a bulkhead 0.4 m thick, whose 2.4 m door was drawn 0.5 m aside. A 3 m vehicle got a clearance of +1.49 m, against -0.31 m with the door on the line.

**Cause.** `_joints` looks for a short leg only within half the gap of its middle, and otherwise joins the two ends at full width.

**Fix.** Two tips get no joint if a narrower leg lies between them.

**Test.** `test_a_door_that_is_off_centre_keeps_its_width`.
