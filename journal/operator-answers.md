# What the tools told an operator wrongly

Each of these was found by a model that used the product as an operator would, and each test was seen to fail first.

| fault | cause | chosen | not chosen |
| --- | --- | --- | --- |
| The fleet key was in every HTTP call, and it also signs datagrams | one secret had two jobs | calls carry an HMAC of a fixed text under the key. The key is still accepted, so scripts go on working | signing each call, which `curl` and Prometheus can't do. An overheard token can still be used for calls |
| A block of zeros in a cached kernel crashed every start | only a failure to unpickle was caught, and zeros inside machine code unpickle well | one file for each signature, with a checksum over the source's stamp and the code. That also ends an index that names older code after a power cut | syncing each file, which does nothing for damage that is already there |
| A sweep said "1 group" of a fleet that was split for 58 of 120 s | it scored the last moment, at which a scenario spreads its vehicles evenly | the groups are a mean over each second (1.55 there), beside the share of the shift with one group. The manual's example went from "1" to 1.1 and 87% | |
| The page showed a robot as 17 s behind after 100 s cut off | news that never came counted from when the page first saw it exist | it counts from the peer's first measurement, by the span of that peer's log | asking every robot for that span, which a test of the page's cost refused: now only peers that somebody has never heard are asked. Counting from the shift's start is wrong for a fleet that waits for clients |
| It showed a group as 14 s behind after 3 minutes apart | the lag was of peers in reach | it is of the main group | the median over the whole fleet, which would call the larger half behind too |
| Only the machine that wrote the report exited with its verdict | the leader hung up without a word | it posts its exit code first, and silence is 3 | |

**The search and a replay after wipes.** In case 5511007 every holder of a survey is wiped, and a replayed datagram brings it back. That is a late first copy, so the search was wrong to
call it a breach. It now allows a replay to add only measurements that no robot in the group had and that their owner's disk has lost. The answers must then be right, and a second replay must change nothing.

**Glimpses.** No generated mine had a tag that is sighted once from afar, which is what made a piece too tight at a cut. The search now has that twist, with the worst of 30 honest draws of
noise. At f84919f it broke a promise in 6 of 80 aimed schedules (down to 0.937 of the batch's sigma, and 15 mm), and with the cut moved and the sideways test in none of the same 80.
