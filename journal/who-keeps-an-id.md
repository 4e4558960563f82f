# Who keeps an id

## The problem

[A running robot used to yield to any rival](two-logs-of-one-id.md), so that no clock would decide. With two vehicles under one id both are running, and the healthy one lost all its 2,458 measurements.
Two groups that each know one of the vehicles are alike but for their times. So some clock has to decide, and the aim is to make a wrong verdict rare and cheap.

## What was built

1. A running robot goes by the holders' verdict. If only it can see that two logs differ, and it is the earlier, it publishes both marks. Dismissals are deleted.
2. A log counts from when it first had company. So a vehicle that was tried on a bench, or whose clock is unset, displaces nobody if it drove alone.
3. A robot still yields to a rival that began in its future, unless most other robots began in its past. That tells its own slow clock from the rival's fast one.
4. A robot whose loss every holder can see does not renounce its log. If the rival is then renamed, its evidence counts again, and it asks for a restart.
5. Two running twins find each other through the record that names an id's life. The one whose log is refused, or is the shorter part of the other's, leaves the radio. Peers keep one session for each id, and would swap it for ever.

## Options that lost, and wrong guesses

| option | why not |
| --- | --- |
| the side with more robots wins | a new drive among many strangers would displace a dead first one, of which the fleet has the last copy. Reasoned |
| only witnesses' times count | they arrive in any order, and a robot would yield in between. Reasoned |
| peers refuse a second session | the newcomer would never learn why. Reasoned |
| a running life casts out every copy of its disk | built. A tester moved a parked vehicle's log to a spare computer, and the idle original cost the map 2,454 measurements. A copy that carries the log on now keeps the id |
| only the life itself says when it had company | built. A first drive that was heard in one short contact lost to a later one. A holder now says it too |
| every life that starts alone counts from its first company | built. A known vehicle that restarted out of range lost to a spare on its backup. Only a log's first life does now |

## What is left

A newcomer whose clock is far behind, and which has had company, passes for the first. If it is in reach it renounces its log, and the running vehicle [waits for that](bugs/bug-wrong-clock-stalls-the-first-vehicle.md).
If only a courier has met both, [it compares their ages](bugs/bug-courier-brings-a-slow-clock.md). If it can't, the vehicle stalls until the newcomer is renamed, and then needs a restart. Nothing is lost.

A copy of a parked vehicle's disk that drives on takes the id. The fleet hears the same bytes if that disk was moved to a spare computer, where the other choice cost 2,454 measurements.
The parked one leaves the radio and says why, and all that it had stays in the map.

## The search

`--aim used-ids` ran 124 fresh schedules, from seeds 1000, 2000 and 3000, with mends in between. Six failed. Seeds 1035, 2001 and 3009 are mended, and 1002 is the early sum above.
In 3008 both vehicles start at one dock, and a closure to that pose fits both and stays with the wrong one. In 3000 a newcomer with no tags, which has yet to hear the first vehicle's marks, is 10 m from the batch. That was not traced.

## Cost

Two small records for a log that begins alone, and none otherwise.
