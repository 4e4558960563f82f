# K1 and N9: a wiped robot's second sums cost dead robots their evidence

**Found by** the fault search, and the reader of the code, a model.

**Causes.** Two sums overlap, and one is dropped whole. Sealing prevents that, but it guessed from the measurements' times which were old, and a log that is posted again at its own pace looks new. Also a
robot alone on an old disk copied its stale sum, which then overlapped the true one.

**Fix.** A life that hears of terms which its notes lack seals everything, until it has been in sync with every robot that it knows of in reach. The doubt is noted, so it outlasts a restart. No life copies an earlier one's sum before then.

**Cost.** If a known robot is dead, that never ends. The wiped robot then keeps its path in sums of its own, and restarted robots leave their old sums as they are. Both cost bytes and solve time, and no accuracy.

**Among strangers** no mark tells of the first life. But `t` is the shift's clock, so peers' measurements show how old the shift is. Each state record now has its robot's newest `t`, in about 3 bytes that 0.4.0 ignores, and a life in doubt seals what was made before it began by that clock.
We left wall clocks out of it: one that is wrong would seal a whole new fleet. A robot whose `t` is far ahead does seal its peers' terms, which costs bytes and solve time.

**Among parked strangers** that clock has stopped. So a robot that joins them on an empty disk seals everything, until one of them measures again. A new robot pays for that too, while it works alone.

**Open.** If the log is posted again with new times, or the strangers have not measured since they started, the robot is just like a new one. Nor can anybody mend it afterwards: from A + X and B + X, with all three owners and both custodians dead, there is no way to A + B + X.
Sealing every robot that starts on an empty disk would cure it, and would end the sharing of sums. Sealing those that start after their peers would not cure it, since strangers may be younger still, and a large fleet takes many seconds to start.

**Tests.** `tests/engines/clustered/fleet/test_forgotten_lives.py`, with the open case as an expected failure.

**Closed since:** a term can be [taken out of a shared sum](../receipts.md), and the open case passes.
