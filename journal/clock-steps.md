# Clocks that step

## The problem

Timers in the exchange and the engine's steps already ran on a steady clock. But each batch has one time, the wall clock's, which served both for
ages and for timing the path. Three scripts, which set one process's clock, showed it at f84919f.

| trigger | before | after |
| --- | --- | --- |
| 2 poses a second, and the clock goes back 5 minutes | the peer lacked the last 94 s, and 11 of 16 tags | 16 s, and 2 tags, as with no step |
| the clock is 10 minutes fast for 5 s | half a minute later, ages of 3 s through a relay and 0 after a restart, where 36 to 39 was true | 38.0 and 41.1, where 36.9 and 40.1 are |
| a dead peer's clock was 5 minutes fast | `poses?robot=R` gave 0 s, and R itself 28 | 28.1 from both |

## Every use of the wall clock

| use | now |
| --- | --- |
| the wait for the next piece, the poses held back from it, and the first 20 s without a prior | `Times.steady_s`. The robot compares its two clocks at every post and poll, and tells the engine of each step. A time that goes back between two lives counts as no gap |
| `own_age_s` and `backlog_s` | moved by each step |
| times in sums and records | they stay. A robot whose log has a time in the future says in its state when it stored its newest measurement, by today's clock |
| a peer's poses | the owner sends the age that it would give, and the asker gives no less |
| the floor under an age | it was missing for the seconds in which a robot catches up (seed 9101310 of the search) |
| the kernel's stamp on a datagram | unchanged: it was already held between two readings of the steady clock |

## Options for the time that a sum keeps

| option | why not |
| --- | --- |
| the last increment's time, in place of the highest | a closure's term comes after newer path, so ages would jump back and forth. It also mends nothing once the robot has stopped |
| an epoch in the high bits | 5 B more in every increment of that sum, for good, and a wiped disk would start the count again |
| a clock that is the wall's at the start, and steady from then on | a clock that is wrong at boot, the usual case, would stay wrong all life |
| the holder stores when it heard | that keeps the holder's own wrong clock for good |

The owner's word costs nothing unless a clock has gone back. It is applied to each answer and never stored, so a clock that is wrong for a while at rest leaves no trace.
A clock that was slow makes its last measurement too old until the next one, which is the safe side.

## Why the search missed them

It jumped a clock once and for good, and then excused that robot's ages; its robots made 5 poses a second or more, and nothing checked that they went on sharing.
`--aim clocks` sets a slow robot's clock wrong and then right. A clock that has been put right is judged again, and path must be shared within 35 s.
With the wall clock put back into the timer, 10 of 20 such schedules fail, and with the owner's word taken out, 2 of 20. As it is, none of 24 does.
My first version of that check asked for closures too, within 45 s, and failed 10 of 24 schedules. Nothing promises that in mid-shift, since a closure waits for both paths and for their hold to fade.
