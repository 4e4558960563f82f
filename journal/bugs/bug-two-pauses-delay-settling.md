# Two pauses of a robot delay settling past 30 s

Found by a tester, a model.

**How it showed.** Six real robots drove in a chain, with 10% loss. Two were stopped twice for 4.5 s, ending 10 s before the measurements did.
The fleet settled after 36.1 and 35.7 s, and at 30 s each robot lacked 28 to 134 measurements. With one pause it took 12.5 s, and
before robots allowed for their own lateness, 11.7 s.

**Cause.** `Naps` takes its lateness from the second longest delay of its last 16 wakes, and lengthens its naps by that. So those wakes
can last over a minute. All that time the robot waits 24 s more for a post, though every wake since was punctual.

**Test.** `test_two_pauses_that_are_over_delay_no_settling`.
