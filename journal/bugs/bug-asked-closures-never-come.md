# Of 5,001 closures that a scenario asked for, none was made

**Found** by asking six robots for the brief's 10,000 closures a minute, for 30 s. The run then "held".

**Cause.** A closure needs a place where a peer has been. Routes are drawn to spread the robots out, and in a short shift they never cross.

| option | result |
| --- | --- |
| a note | honest, but nobody could run the brief's case with a small fleet |
| closures between poses that are far apart, or to the robot's own path | no sensor gives the first, and the second makes no cycle between robots |
| a refusal whenever some are missing | every shift starts on new ground, so most short ones at the default rate would be refused |
| **robots follow each other in pairs, 4 s apart** | 5,359 of the 5,001, all between poses within 4 m |

**Rule.** The planner already samples how many closures the routes allow. Pairs are used if a rate above the default would lack a fifth of them, and over 1,000. If pairs lack as many, the scenario is refused.
A smaller shortfall gets a note, which sweeps now print too. The bound of 1,000 keeps every frozen schedule and the main job exactly as they were. `rates.in_pairs` overrules it, and a stored fleet's scenario is read with `false`.

**Tests.** `tests/world/test_asked_closures.py`.
