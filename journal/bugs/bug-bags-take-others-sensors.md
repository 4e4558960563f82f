# A bag's robot took every tag that the tree of frames reached

**Found by** a tester, a model, with made-up bags.

**How it showed.** Two robots on one `/tf` each got all 777 sightings. Tags' planned places under `map` became 903 sightings. Two namespaces with the same frame names put sightings 3.6 m off,
and a wrong `child_frame_id` 34.9 m. A link called `mast_stage_2` became tag 2.

**Cause.** All topics of transforms were merged, and a sensor's mount was looked up by any way through the tree, also through the world.

**Fix.** `Body` is what hangs under the base, or under a frame to which the base is bolted. Namespaces that place the same frame are rivals, and the one nearest to the odometry's topic wins.
The same mistake was in two more places: a tag that a launch file fixes to the robot itself was a sighting, and one `sensor_offset` was given to every camera. See [the design](../strict-bags.md).

**Tests.** `tests/formats/test_bag_forms.py`, and `test_a_sensor_is_never_placed_through_the_world`.
