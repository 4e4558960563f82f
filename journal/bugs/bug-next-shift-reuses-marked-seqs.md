# After a power cut, `--from` reuses `seq`s of which peers hold marks

**Found by** a tester, a model. A fleet of two is killed 8 s into its second shift, and robot 1's disk is lost. `--from` feeds it the 825 measurements
that it had shared, and then the next day. The robot refuses that whole day with 409, "its log differs", and gives no poses. It also showed in
mid-shift, at a milestone's mark. After a SIGTERM all is well.

**Cause.** With no ledger, `Muster.run` takes the span of the evidence for the `seq`s that were used. A life's marks reach further than its shared
evidence.

**Fix.** A robot whose log is shorter than its id's marks says how far they reach, as `stored_before`, and the meeting counts those `seq`s as used.

**Test.** `test_a_shift_after_a_power_cut_uses_no_seq_that_peers_have_a_mark_of`.
