# Clearance loses a short door

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A 6 m drive has a door that is 0.6 m long and 2.4 m wide. If the door's line misses its neighbours' ends by 1 cm, a vehicle 3 m wide gets a clearance of +1.49 m. With shared vertices it gets -0.31 m.

**Cause.** `_joints` in `world/slabs.py` joins any two tips within 1 m. So it joins the two wide lines, at their width, across the narrow one.

**Fix.** Two tips get no joint if a narrower leg lies between them. Narrowing the joint was tried first, and missed [a door that is off centre](bug-door-off-centre.md).

**Test.** `tests/clearance/test_doors_and_ledges.py`.
