# A contact that ends inside a retirement loses evidence

**Found by** two testers, both models, with six scripts on real processes. The radio hands a parked peer one datagram at a time, and the contact ends after one.
The peer lost 5 priors, 260 measurements, 266 with a prior and 10 closures, or 4,431, and said "settled". In a sixth script, 6 to 8 of 54 closures that both robots had reported counted twice.

**Cause.** An owner summed raw records and withdrew them. Several such changes went into one sealed sum, which a belief set aside whole when the newest lacked a conditional, though the relics of the earlier ones had gone.
A closure that was being summed still looked raw to its peer, which then flooded its own report of it.

**Fix.** [Nothing is retired any more](../no-retirement.md).

**Tests.** The trials `sparse` and `priors` of `test_ended_contacts.py` fail on 0.5.0. `test_retired_records.py` opens folders that 0.5.0 left in the middle of a retirement.
