# One record of hearsay for each absent robot

**Problem.** A robot of 400 held 412,402 testimonies after 5.9 hours, with 24 MB in their bodies. A start took 75 to 90 s and left it with 460 MB, and nine tenths of that time went on reading them.
All but 188 were hearsay: an absent robot's earlier report, passed on so that [a newcomer lists that vehicle](bugs/bug-robots-forgets-a-vehicle.md). They had 182,410 different states, about a third of all that the fleet had ever published.

## Why there were so many

1. **The decision went by a solve that was minutes old.** A holder passed on its last *placed* report whenever a newer state had come without its path. But on known ground a report needs no path: it hangs from tags that the map has.
   The next solve would have placed it.
2. Each holder had solved at another time, so each had another report to pass on, and none saw a reason to keep quiet.
3. The record's span was a hash of the report's mark, so none replaced another, and none was ever withdrawn.

## Options

| option | result |
| --- | --- |
| Pass reports on only while the group is at rest | Tried. It left 161 records at minute 8 of 400 robots and 907 after a heal, with up to 33 copies of one. A newcomer to a working group would not list the vehicle, and a long shift is never at rest |
| Solve before deciding | Not built. A state changes nothing else in the belief, so it would cost every holder a solve at each split |
| One record for each holder, with a list of all its reports | Not built. Any change floods the whole list again |
| **Ask whether the newest report's tags and pin are held. Keep one replaceable record for each robot, and withdraw it** | Chosen |

A holder now passes a report on only if the newest state lacks its path, and either names a tag or a pin that nothing holds, or was refused by a solve. So it happens to explorers alone.
The span is the absent robot's id. A holder keeps quiet if another's record is as new, and withdraws its own once another is better or the newest report can be placed.
Withdrawn spans merge, as those of raw records do, so a holder has at most one more of them than it has live ones.
A step looks only at absent robots of which there is news.

What stays for good is a dead holder's records, which are at most one for each explorer that was out of its reach when it died.

## The old records

| option | result |
| --- | --- |
| Each owner withdraws its own | A folder that is opened alone would keep them all, and so would every folder for an owner that has died |
| Keep them on disk, and hide them from the engine | An empty disk would still fetch 24 MB, which is 40 minutes of a link |
| Refuse them as they arrive | A witness's word on a lost log has the same form, and must travel |
| Convert once, and mark the archive with a new format | One unconverted archive, such as one that was salvaged, would give them back to all its neighbours for good |
| **Drop them in the pass that a start makes anyway** | Chosen. It needs no new format, and costs nothing once they are gone |

Three states of each life stay, and all that is said of a robot whose lives have stored the same seqs. A dropped record leaves a hole in its stream, as a replaced one does.
Every robot converts before it speaks, and the wire's version keeps the earlier release out.
Robots that were apart keep different states, and give each other those. So a start leaves the records alone unless there are twice as many as it would keep.

| the folder from hour 5.9, one core | before | after |
| --- | --- | --- |
| testimonies | 412,402 | 1,405 |
| the one conversion | | 12.5 s, and 390 MB at its peak |
| reading the archive | | 0.11 s |

The map is the same to the last digit. The first version of the conversion took 132 s: it looked each record up by its span, and hashed spans make every block of an owner overlap every other.

**Tests.** `tests/engines/clustered/fleet/test_where_the_others_are.py`.
