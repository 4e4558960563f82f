# Machines whose copies of the input differ form one fleet

**Found by** a tester, a model, with two machines on loopback addresses. Both get one `up` command, but the second's copy of the scenario file has another seed, and so another mine. It is not turned away.
The robots say "settled", with tags that are up to 39 m and 2,500 sigma from their places in the first machine's mine. With equal copies, the worst tag is 1 cm off.

**Cause.** The machines compare only their options, the number of robots and the shift's length. Nothing in `Machine`'s fingerprint depends on what else the input holds.

**Fix.** The fingerprint has the whole scenario and its tunnels, or each robot's first 100 values, to a centimetre so that rounding can't part two machines. Recordings that differ only later still join.

**Test.** `test_a_machine_with_another_copy_of_the_input_is_turned_away`.
