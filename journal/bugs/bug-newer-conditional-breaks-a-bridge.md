# A conditional that can't be used yet takes a pin out of the belief

**Found by** the detector of ended contacts, in `stragglers gaps 512` and `courier 503`, once [late readings made more pins](bug-late-term-outruns-an-end-pin.md). In a catch-up the listener lost one sighting that it had used.

**Cause.** A new pin had come before the next pin's new conditional, and `interleaved` had chained the two by restating the old one. The next pin's newest version then came, given yet another pin that was still on its way.
`interleaved` always took the newest version, which it could not use, so the new pin was out again.

**Fix.** It takes each pin's newest version that hangs from pins which are there.

**Test.** `stragglers-gaps-512` in `test_ended_contacts.py`.
