# W16 and K25: hinges in a line, or in a ring (open)

**Found by** the files' tester, a model; the ring, by an earlier check.

**How it shows.** In 3D, position fixes along a straight road are listed as used but don't move the path, which is 365 mm from the batch, and settled.
Three frames that are hinged in a triangle stay local.

**Cause.** Frames are joined or not, two at a time. Between frames that are not, each keeps its own copy of a shared point, so what the points say about
each frame's shape is lost.

**Not fixed.** Three designs were thought through, and none was built in the time.

- Joining the frames anyway calls the path `"mine"` with a roll that noise decides, and with two fixes has no solution.
- A free pose in the local frame, from which the surveys are sightings, gives the right path. But the tags that are reported in `"mine"` would not move.
- A made-up table can tie each pair of copies through such a pose, with `SEEN` rows, and a weak prior for the free axis. That is exact, and the one to build. It
  adds a pose after the selection, so every node has to be numbered again.

**Tests.** Expected failures in `tests/engines/clustered/fleet/test_open_frames.py`.
