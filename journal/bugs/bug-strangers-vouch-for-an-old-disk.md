# A robot trusted an old disk on the word of strangers, and a dead robot lost 549 measurements

**Found by** fault schedules aimed at second lives (223), once in 400.

**Cause.** A life trusts its disk if most robots that it knows of are in reach, and none knows better. This backup was from before it had met anybody. So the one stranger in reach was all that it knew of, and it summed its whole log again, unsealed. That sum displaced one whose custodian was dead.

**Fix.** One of the robots in reach must be known to the disk.

**Cost.** A robot that restarts among strangers, or without its archive, seals what it had logged and not shared.

**Test.** Case 223 of `tests/virtual/test_lost_disks.py`.
