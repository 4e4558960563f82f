# `export` took a landmark from a robot that knew less

**Found by** two testers, both models. A cut-off robot's rough map was written in place of the full map of robots that were down. And
a tag that one radio group disputed was written with the other group's 2 cm error bars, with or without the flag.

**Cause.** Robots were ranked by whether they ran, before their evidence. The flag was the union of all, and the row the first robot's.

**Fix.** Evidence ranks first, and a robot that disputes a tag comes before all that don't. On the way: a fleet of 2D and 3D robots ended
in a traceback, and a robot with no poses went unnamed. Both are now notes.

**Test.** `tests/fleet/test_export_choice.py`. **Cost:** none.
