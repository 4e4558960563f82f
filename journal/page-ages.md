# What the page calls old, and whom it calls behind

## A landmark's age

The page coloured a landmark by the age of the news from whichever robot was nearest. A tunnel that nobody had
entered for 6 minutes read 5.8 s, and a dead robot's surroundings read zero.

| option | verdict |
| --- | --- |
| a time of last sighting in each landmark's answer | every engine would have to carry it through its sums, and it costs radio bytes for a picture |
| `peer_ages_s`, with the sightings in the logs | not built: the time at which a measurement was taken in is not its `t` after a restart, and evidence may have gaps |
| a snapshot's `evidence`, with the sightings in the logs | chosen: it is exact, and needs nothing of the engine |

Logs are kept as tracks (a landmark, its first and last `seq` and time), not as sightings. Reading them through
the API would be 28,000 measurements a second at 400 robots, so a scenario's are worked out from its plans, which
need no geometry. At 6:06 of `demo`, landmarks 27 to 29 read 345, 355 and 362 s, as the measurements give.

## Behind

Ages alone can't say it: once measurements stop they all grow, and a cut-off robot's news is old everywhere. So a
lag is measured from the newest news that any robot has of each peer, and the median over peers is taken.

The first rule was a lag over 30 s. It was right with 12 robots. With 400 real ones it listed 326 at 0:40 and 151
at 1:40, where 25 were apart from the main group. The guess was slow links; but the one robot that the page
queried was never among them. A status gives the ages of the last solve, and an unqueried robot's were up to
89 s old. Asking every robot for its map would cure that, at the cost of a solve each. Lags from such laziness
spread evenly up to twice their median, so the rule is now 30 s beyond that, and the median itself is shown.
On a second run that listed 16 at 1:10, exactly those outside the main group of 383.

## Before the page says that a robot lags

A robot outside the largest radio group lags by its news of that group. A status is as old as the last solve, so the page first asks a robot that may lag for a fresh answer.
