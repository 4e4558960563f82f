# A bag is refused for a frame that no tag depends on

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** The camera of a lone robot also finds its dock, which `/tf_static` places in a workshop. `convert` exits 2, and says that the tags may belong to either of two robots. It does the same if two robots both have a `laser`, and the tags are stated in the base of one. Both bags were read before cameras of one name were told apart.

**Cause.** `_body_of` in `formats/bags/drive.py` asks whether the frame of the tags and the disputed frame are in line. That also holds if the disputed frame hangs under the frame of the tags, where it has no bearing on them.

**Fix.** Only a frame over the tags' own counts.

**Test.** `tests/formats/test_sound_bags_with_busy_trees.py::test_a_dock_with_two_parents_costs_no_tags`.
