# Closures at the mouth of a long side tunnel leave its end centimetres off (open)

**Found by** the lead, a model, while trying to break the fix of [closures at a stop](bug-parked-closures.md). It is what [W27's fix](bug-crowded-closures.md) said might be left.

**How it shows.** Eight true closures lie where a robot leaves known tunnel for 300 m of new, whose end has a sigma of 2.5 m. Three of six seeds were 35 mm
off, and "settled". With a stop at the closures, seven of twelve were over 1 cm, and one 144 mm. With no closures it is 1 mm.

**Cause.** The terms leave out a share S of the stiffness at that bend, 0.7% in the worst seed, and what hangs from there ends about 2 S of its sigma off. The limit on S is 1%,
and path is summed up to sigmas of 2.5 m. The lever is driven after the terms are in a sum. A stop adds the change that the robot's next sightings make to the pose.

**Tried.** A limit of 0.2% would hold at 2.5 m. In three shifts of `underfold` (16 robots, 4 minutes) a quarter of all closures were over that, on old ground as on new. That
is 2,500 raw records a minute in the main job, which its links can't carry.

**To try next.** Only the few that come to bear a lever need their Λ, and that shows later. The owner knows each term's H and the shape x₀ that it was agreed at. After a solve
it can put −HᵀH (x − x₀) through the factor that it has, and see what that does to the map. Where it is millimetres, the owner floods an *amendment*: the closure with its agreed value
in place of the measured one. That adds the missing Λ and no force, covers no `seq`, and is used only beside the term. It needs H in the notes, a new kind of record, and a live owner.

**Test.** `test_closures_at_the_mouth_of_a_side_tunnel_leave_its_end_right`, expected to fail.
