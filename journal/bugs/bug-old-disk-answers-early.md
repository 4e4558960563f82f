# K30: a robot on an old disk answers before it has caught up

**Found by** the independent check, by a model.

**How it shows.** For up to 11 s its answers have less of its peers' evidence than it had held. They are right for the evidence that they name, their ages are true, and the status says `catching_up`.

**Cause.** Only an empty disk is known for what it is. Nothing on an old one says so.

**Thought through, and not built.** Waiting after every start would refuse a planner for the whole catch-up after a plain kill. Peers do hold more of the robot's own records than its disk does, but that is so after any kill. A list of links says
how much its robot has acknowledged, which would be proof, but a robot whose links don't change sends none while it drives.

We looked again for a proof that comes in time. Saving its own records before they leave would make a neighbour's offer one, but every start would then have to hold its queries for the 1 to 3 s that it takes to hear an offer. That trades a true answer for none.

**Built after all.** Every start now holds its queries until it has caught up, until nothing has come for 3 s, or for 8 s at most. The first version answered 503 instead, as an empty disk does. The
independent check refused that, since a client takes the first 200 of any call for the end of a restart.

**Test.** `tests/engines/clustered/fleet/test_coming_back.py`.
