# The last word of a heal

**Problem.** In [the whole shift of 400 robots](borrowed-machines.md#the-whole-shift-on-fifty-machines) the radio was nearly quiet after 20 s, and yet no robot settled before 27.7 s.
Something small came late, and every robot waited for it. [The model of that heal](bytes-of-a-heal.md) has no engines, so it could not show what.
