# When one peer knows more of a robot than the rest

**The problem.** `driftmap search --aim minorities` failed 4 of 28 fresh schedules, and one of them lost 365 measurements. [Three had been traced](breaking-joined-sums.md#why-90026-90018-and-90000-lose-measurements).
We expected one root, and found three. In none was a copy missing: the survivors held all that they needed.

| seed | what happened | cause | now |
| --- | --- | --- | --- |
| 90026 | 365 measurements were lost | a joint that clashed with one sum was barred once it was added to any | only a sum that it is added to can bar it |
| 90000, 90018 | 6 and 4 closures were lost | stand-ins could not start where raw path follows summed path | they run on through the other life's conditionals |
| 90023 | closures were never agreed | three robots could never fetch a sum, and so were never in sync | an ask names the version that it must pass |
| 110005 | a `peer_age_s` was 86 s too old | a copied survey of a skipped sum was the newest measurement in use, and had no time | it counts only if a later measurement of that sum does, or if it is the sum's last |

## Stand-ins across a cut

Given the tags, a path is a Markov chain. One life's records are a whole factorisation of it: raw pieces where it left the path raw, and a chain of conditionals where it summed it.
So they give every pin's exact conditional after another life has summed across their cuts, up to the end of that telling. Stand-ins had used only the raw pieces, and one conditional at the far end.

| option | result |
| --- | --- |
| add the one conditional at the raw path's start, with the existing hold of 1 m and 1 rad on all that it names | Both seeds passed, but one solve did not converge. The hold let the solve turn the given pin by 0.5 rad to ease a residual of a sigma or two. So where it did converge, it had the same freedom to linearise far from the belief |
| a hold of 0.3 or 0.1 | It converges, with that pin 0.21 or 0.03 rad off. But such a hold is false information about the new pin, and grows as it stiffens |
| stack the linear rows, as bridges do | Not built. An untagged stretch lays the tags out decimetres from where a conditional has them, so it would need a solve of its own |
| **hold only the shape of what the conditional is given** | The hold is projected off the pin's own motions. It is then a factor on the given variables alone, and cancels from the result however stiff it is |

Every conditional whose path ends where the raw path starts is now a link. So the pins just before a cut are restated exactly too, where they used to be rough. In twelve mixes of raw and summed stretches, with up to
seven sharp closures beside the cuts, means are within 0.02 mm of the batch solution (`test_stand_ins.py`).

## A sum that could not come back

A robot on an old disk copied version 1 of its earlier life's sum, so the majority dropped that sum as absorbed. The peer returned with version 2. Up to three differences are sent as they came. The first was refused as old,
and the second then had nothing to start from. The majority asked again every second or two, for good. A robot reads no closure letters from a stranger until it has been in sync with it, which is how this showed.
We first looked for the fault among the closures. The test of that case had passed because its two versions were one difference.

Always answering from 0 to the newest version would have needed no new field, but it gives up the common boundaries by which a crowd catches up. The field is sent only by a robot that has dropped the sum.

## A lost disk after a death

A life that was told of terms which it had forgotten sealed everything until it had met every robot. After a death that is never, so all its later path stayed flooded.

| option | why not |
| --- | --- |
| stop once most of the fleet has been met | The minority is just who holds the rest, and a log that is posted again slowly would then go into shared sums |
| **stop once the log is longer than the forgotten life's can have been** | Measuring peers show how old the shift was at the start. If the forgotten measurements came back with their old times, the doubt ends there. If they got new times, it ends at twice that |

Three robots drove for 360 s, with a death at 40 s, a wipe at 60 s and three restarts. Flooded terms fell from 63 to 26, and raw records from 83 to 46. All of the wiped robot's path after 75 s is in the shared sum, where none was.
What remains is its backlog, and [what any death leaves](joining-after-restarts.md#what-a-death-still-leaves). If every living peer is parked, nothing shows the shift's age, and the doubt lasts until one drives.

## A harder draw

The aim then passed 30 seeds in a row, at 40 s of CPU each. Many of its schedules have no closures, no lost disk or no death. So we drew shifts of 110 or 170 s in which there are always closures, the robot always forgets,
and it dies four times in five. Those cost 12 s each, and 15 of the first 324 failed, while we mended them one by one. Their seeds begin at 130000. No aim draws them, so they are frozen in `short_minorities.json`.

| seed | lost | cause | now |
| --- | --- | --- | --- |
| 130033 | a step | the chain of links stopped before a summed stretch that ends at raw path which is in use | that stretch is a link too |
| 130039 | five | the same, and a link was a relic that nothing names. Our first version also took a stretch's first conditional for the start of the path | such relics are offered to stand-ins, and that start is tested as a loose end |
| 130005 | two closures | a conditional whose hold has faded states no fading, so as a rough pin it counted as wholly unknown | it counts an eighth, for the distant pins to which it isn't chained |
| 130080 | 34 | one telling's raw piece was kept out by the other's raw piece, and not by a sum. Receipts saw no cost | that is a cost, and the stretch that gives way includes it |
| 130089 | 181 | both lives sent a piece with one start to one sum. The shorter was never added, but its receipt was lifted, and then hid the longer | the longer gets its receipt too |
| 130129 | a step | its pin ended a raw piece that was summed only in part | such a piece gives a rough pin at its summed end |
| 130263 | two closures | a boundary grew, and waited a moment for its new needs. The relics that needed it were of no use just then, and were dropped for good | a relic term stays while its owner has measurements in a side that waits |
| 130160 | none, but a pose was 1.3 mrad off | a healthy robot had issued its terms again, raw. Beliefs kept the terms as relics, for closures with a dead peer. Its own poses still hung from the raw cuts | they hang from the terms that the belief uses. Without the cuts' pins as well, a restart changed a variance by 5.6% |
| 130150, 130245 | two joints, three closures | the guard on rough pins refused bounds of 0.32 mrad and 8%, and of 0.23 mrad and 5.2% | see below |

Each change was tried by itself on its seed, on top of those before it. We saved the whole virtual fleet just before the groups met, so that a replay took 3 to 10 s.

**One guard for one error.** A rough pin and an [unsure pin](short-logs.md) both lack the path beyond a log's end. The first was refused if four sigmas of that would break the promise, and the second if three would.
Both now go by three. A rough pin was also refused if it had over 5% of any variance, though the missing path could only narrow that part. Only the share that is missed between unchained pins counts now.
This makes the guard bolder. In 130150 the real error is 0.5 mm and 0.02 mrad, and the least sigma ratio is 1.04. Sharper closures are still left out, which is [a limit](limits.md).
That proof needs about 2 mrad between two worlds, so a band remains in which a closure is left out without one.

**A term under an old name** (110048, from the aim itself). A joint was addressed to a sum that had been copied, and the copy took it. When the original came back, longer, receipts looked for the joint only there.
A dead robot lost two joints and its prior. A term now belongs to whichever of the two has it.

## Still open

| seed | what happens | what is known |
| --- | --- | --- |
| 110051 | two of a dead robot's closures are lost, and ten more measurements are left out | It lost its archive twice, so there are three tellings. Stand-ins for most pins can be made, but the choice that wins lacks them, and its rough pins are refused. Not traced further |
| 130318 | a living robot's six closures stay out, and it says `stalled` | A relic keeps all of its owner's relics in use, and so a raw piece that has since been cut at new pins. We let such pieces give way to their finer cuts. A tag was then 125 mm off, for a reason that we did not find, so that is not in |
| 120119, of `--aim second-lives` | 39 closures stay out, and the fleet says `stalled` | They lie on the path of an old disk that is not fed again, and the belief bars them, apparently by the guard on unsure pins. It failed before these changes too |
| 120150, of the same aim | 8 measurements are lost | It failed before these changes too |
| 131098 | a settled robot has a tag 454 mm off, in a mine where one has moved | The same |
| 130239 | a pose is 1.2 mrad off, 2 s into a catch-up | Promoted closures beside it are held but not yet in use. They probably still pull in the cavities |
| 130323 | the newest pose had 0.81 of the batch's sigma, just after the evidence had shrunk | The snapshot was right. The seed has passed since other changes to the newest pose, and we did not check which mended it |
| 130077 | a settled pose was 1.3 mrad off | A joint was issued again raw after the closures beside it were agreed. Their drag then seems to count its pull twice. [It was found again, and mended](bugs/bug-raw-joint-drags-closures.md) |
| 130134 | a `protection_m` of 0.9 mm, where the batch has 2.4 | Not traced here |

Most of these begin with a majority that vouches for an old disk, or with a lost archive. A life could also wait for the robots that its disk last had in reach, before it copies a sum. We did not build that, since it only makes the case rarer.

## A term that its owner only thought was flooded

Case 9102842 of `test_late_cases.py` stopped settling after a change of timing. A term's record had been withdrawn, but its owner still took it for flooded, and counted it. A peer waited for it for good.
An owner now floods a pending term again when it hears of a withdrawal. That mends the case on beb67638. Later commits pass it either way, so no test holds this yet.
