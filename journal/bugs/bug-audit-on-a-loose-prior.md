# The audit and the robot disagreed on the frame of a very loose prior

**Found by** a fixer, a model, from reading.

**Cause.** A prior with a sigma of over 1 km on any axis joins no frame. The audit asks for `"mine"` wherever the heading is known to 0.03 rad, whatever the position.

**Not chosen.** Letting the audit pass it is one line. But the tie is rigid, so it may be the robot that should change, and a judge is not eased for that.

**Tried, and undone.** A fixer did ease the audit, to demand `"mine"` only within 1 km. The check of changed judges showed that this also excused a sharp prior at a long lever.

**The fix.** The audit contradicted the manual, by which such a prior joins nothing. It now asks for `"mine"` only if *some* place in that frame is known to 1 km. A compass places nothing, and a sharp prior at a long lever
still places its own pose, so the earlier try's gap stays closed.

**Test.** `test_the_audit_agrees_on_the_frame_of_a_prior_with_a_sigma_of_ten_kilometres`.
