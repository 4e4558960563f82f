# A term of late sightings outruns the conditional that it changes

**Found by** the detector of ended contacts, in `stragglers live 206`, and then in two of that mine's first five fresh runs. A peer had a tag 17 to 24 mm from the batch solution, for good if the contact ended there.

**Cause.** Late sightings from summed poses became a term. Near the pin that holds a prior, they also change that pin's conditional. A peer that got the increment first used it beside the old conditional, and the whole map turned about the prior by the difference.

**Fix.** A late reading stays raw if its pose bears on a pin that opens or ends summed path (`cuts.at_an_end_pin`). Its record needs a pin of its own, so a holder uses it only with the conditionals that go with it.

**Not chosen.** The same rule for every pin. Each such reading makes a pin, whose window would then keep the next readings raw, all along the path. So a prior in the middle of summed path is not covered.

**Cost.** A record and a conditional for each pose with a late reading, within about 100 poses of such a pin. Where closures keep pinning the newest poses, each piece ends in a raw step, and that is most late readings.

**Test.** `stragglers-live-206` in `test_ended_contacts.py`. The runs `live 300`, `lossy 301` and `live 310` pass too.
