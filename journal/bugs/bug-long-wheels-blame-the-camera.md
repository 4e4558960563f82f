# Long wheels were blamed on a sound camera

**Found by** a tester, a model, on real processes.

**How it showed.** With wheels 1% long between surveys, `tag_sizes` had 0.99.

**Cause.** The tunnel had buckled between two surveys, by 4.5 m. The wheels' move was worked out to first order, as 0.7 m the other way. So the map without the wheels' error was still stretched, and the camera disagreed with it.

**Fix.** The judge already solves the corrected claims. The move is now the difference between that solution and the stated one, which error bars cover too.

**Test.** `test_long_wheels_are_not_blamed_on_a_sound_camera`.
