# A client may say that its measurements pause

**The problem.** A robot cuts its last piece, and agrees its last closures, only when it takes its measurements to have paused. It waited 1.25 times the usual gap between posts for that,
and on busy cores six times its own lateness more. In a trace of 400 robots, 336 had yet to cut that piece two seconds into the settling, and 121 after four.

| option | |
| --- | --- |
| a shorter silence | A late post then passes for a pause. That cuts a piece and floods a state, on cores that were short already |
| a measurement of a kind `stop` | It would take a `seq`, be stored for good, and need a place in every format and in the audit. A pause is no evidence |
| a call of its own | One more round trip for each robot, at the busiest moment |
| **`pause=true` on a post** | It rides on the last batch, or on `[]`. It is not stored and promises nothing, so a repeat or a mistake costs one piece |

The engine needed no new call. It was already told by how much the next post may be late, and an announced pause makes that −∞. A client that never announces one is served as before.

**What it gave.** In the next trace, on the same seed, 156 robots had left "not yet shared" before the settling began, and all were done by second 5.9, against 21. That run had other changes too, so this one's own share was not measured.

**A caution on that figure.** The settling is counted from the last acknowledgement. Robots that have been told begin at once, and their work holds up the others' last posts:
half had stepped on theirs 0.2 s after the shift's end, and the last after 1.8 s. So up to that much of the work now lies before the clock starts.

**A first version was no quicker in virtual time.** The piece was cut at once, but its sum came back as news, and news waited for the exchange's economy to end. So the front now ends that too.

## Pulses that wait

The audit polled each robot 1.6 times a second until it had settled. `/v1/pulse?settled=true` holds the call instead, so the audit learns at once, with a quarter of the calls.
A held call used to wake its task after every poll of the radio, which would have cost as much as the polls. Now the worker tests its condition, and wakes it once.
A relay solves only when asked, so there each such test counts as a question.
