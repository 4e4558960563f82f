# Raw path that hangs from two tags folds a 3D map

**Found by** the detector of ended contacts, in the run `sparse live 105`. After one datagram the listener had a tag 100 m from the batch solution, with 0.13 of its sigma, for good if the contact ended there.

**Cause, in part.** A raw piece was waiting for its pin's conditional. The three pieces after it were in use, in a local frame that shared two tags with the mine's.
The solve then converged with the mine's own map folded at its second tag, and rejected nothing. The same claims without the last of those pieces, which sees one tag, give the right map.
So the fault is in the solve, most likely in its starting values (`outliers/structure`), and not in the choice of evidence.

**Open.** That trial of `test_ended_contacts.py` is an expected failure.
