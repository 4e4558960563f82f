# Raw path that hangs from two tags folds a 3D map

**Found by** the detector of ended contacts, in the run `sparse live 105`. After one datagram the listener had a tag 100 m from the batch solution, with 0.13 of its sigma, for good if the contact ended there.

**Cause.** Three raw pieces with tilts were in a local frame that shared two tags with the mine's. To close those hinges, the frame gets a pose with the mine's axes, which is fitted to the two tags, and so has any roll about their line.
The solver then stood that pose upright by the *least* rotation, which is about another axis. That tore open two hinges with a play of 1 mm, and the first steps flipped the mine's own map about two of its tags.
That is a true minimum, whose cost is only 13 higher, so the linkage passed its test.

**Fix.** The pose is stood upright by the rotation that moves least what it sees, which is a roll about the hinges (`Verticals.start`). The same start serves surveys in a line, and tilts that are added after the hinges are closed.

**A wrong guess.** We had blamed the starting values of the selection. A trace of each solve's move showed that both of its solves were right.

**Tests.** `sparse-live-105` in `test_ended_contacts.py`, and `test_hinged_paths_with_tilts_are_stood_upright`.
