# Two pauses of a robot delay settling past 30 s

Found by a tester, a model.

**How it showed.** Six real robots drove in a chain, with 10% loss. Two were stopped twice for 4.5 s, ending 10 s before the measurements did.
The fleet settled after 36.1 and 35.7 s, and at 30 s each robot lacked 28 to 134 measurements. With one pause it took 12.5 s, and
before robots allowed for their own lateness, 11.7 s.

**Cause.** `Naps` takes its lateness from the second longest delay of its last 16 wakes, and lengthens its naps by that. So those wakes
can last over a minute. All that time the robot waits 24 s more for a post, though every wake since was punctual.

**Fix.** A nap is longer only while the last wake was late, so punctual wakes soon push the late ones out.

The suite showed a second false lateness. A datagram can put a wake off, and the delay was still counted from the old time. That gave up to 0.12 s in virtual time, where no robot is late.
It is now counted from the last time that the exchange asked for. The shifted timing had made schedule 81386 end stalled over one closure to a lost pose, which was not traced.

**Test.** `test_two_pauses_that_are_over_delay_no_settling`.
