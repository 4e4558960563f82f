# A machine with a new disk that came up first locked its fleet out

**Found by** a tester of the operator's tools, a model. After a power cut it waited out `--patience` and started alone. The healthy machines were then turned away as
strangers, and so was it if they started first.

**Cause.** With nobody to tell it its old name, it drew a new one and kept that.

**Fix.** A machine goes by its folder's claim until it has heard from another, and only then takes a name, or is told its own.

**Test.** `test_a_machine_with_a_new_disk_may_be_up_long_before_the_others`. **Cost.** None.
