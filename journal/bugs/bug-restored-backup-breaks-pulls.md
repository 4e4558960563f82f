# Restoring backups of 0.2.0 took a living robot's evidence from its peers

**Found by** the operator's tester, a model.

**How it showed.** One robot had left before the upgrade. After two restores, an untouched robot went from 3,571 to 2,858 of a living peer's measurements, and never settled.

**Cause.** A pull that names a robot that is gone must stay whole, so its closures are withheld. But each was withheld only once, and a restored robot offers them again when it finds that nothing new covers them. Those with living peers were then issued, which
put the pull out. The second backup brought old pieces back, and every robot preferred those, for the sake of that pull, to the terms that had replaced them.

**Fix.** A closure is withheld however often it is offered. The tester's script now settles with all of it.

**Left.** A fleet in which 0.4.0 has already broken a pull in this way stays so.

**Test.** `tests/engines/clustered/release_0_2/test_restored_backups.py`. It has one restore, after which a pose was 1.3 mrad off.
