# Five schedules with two drives under one id

**Found by** the fault search, and left untraced by release 0.6. Three had stopped failing, since timings had moved. So we traced them on the commit where they did, and tried each fix there.

| seed | what it showed | cause | fix |
| --- | --- | --- | --- |
| 43084 of `new-drives` | the robot with the new drive was 7.1 mm and 1.88 mrad off | Its first drive's sum had come, and covered a `seq` at which its log has a prior. The next step would have seen that, but a query came first | A solve looks for that itself |
| 43080 of `new-drives` | three of a peer's closures left its map | The first drive's raw path replaced the cuts that it had made for them. A robot keeps no relics of its own, since it can issue them again. But it was ignoring its log | It keeps those of its backup, once its life is cast out |
| 34070 of `used-ids` | a closure went to the wrong vehicle | The two had left docks 0.2 m apart. The closure passed the gate for both, at a χ² of about 5 and 25, and one that fits both went to the vehicle that kept the id | A reading that is a hundred times as likely as the other wins |
| 34035 of `used-ids` | a robot lacked one of its own closures after it lost its notes | Its answers had used a term that was on its way to a sum, which only the notes had | Answers use a closure's term once it is shared |
| 34041 of `used-ids` | a wiped robot's sigma was 0.90 of the batch's | The judge. The robot was fetching the map, and had the renamed vehicle's first sum but no word of the rename yet. No client gets that answer | See below |

**Options that lost.** For 34070, the likelier reading could always win. But two readings that are nearly equal would then swap with each new measurement.
For 34035, pending terms could go into the second copy of the notes. That is written lazily, so the gap would stay, and a stale copy could bring back a term that had been given up.
The judge could also excuse it, as the manual already lets a robot lose what a cache had. The fix costs an owner's map a closure for the second or so that its term takes to reach a sum, and no other robot has it sooner.

**The judge** read every answer after the rename by the final ids, even that of a robot whose queries still wait. It now requires such a robot to be right by one of the two logs, as it does of all before the rename, and examines it in full when it would first answer.

**Tests.** In the table's order: `test_nor_does_a_robot_between_the_arrival…`, `test_a_robot_that_ignores_its_log_keeps_the_cuts…`, `test_a_closure_that_fits_both…` and `test_no_answer_has_a_closure_that_would_go_with_the_notes`. Each fails without its fix.
