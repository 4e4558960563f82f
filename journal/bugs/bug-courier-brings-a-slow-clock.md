# A courier brought word of a newcomer with a slow clock, and the running vehicle stalled

**Found by** the model that decided [who keeps an id](../who-keeps-an-id.md), which called it undecidable. The vehicle does hear just what a second drive among strangers would. But the courier saw the newcomer begin, and nobody had asked it.

**Cause.** A life was dated by its own clock alone.

| option | result |
| --- | --- |
| A witness floods its own time of day, if a life says that it began over 60 s earlier | Built first, and it passed the test. But witnesses that agree stay silent, so one fast clock anywhere in the fleet dates every life. A newcomer with a right clock then displaced a first drive whose companion was 100 s ahead. One such clock would also flood a record for each of 400 robots |
| The same, if the witness's time is nearer to when most robots began | Reasoned. A clock that is ten minutes fast passes that, if the others began later |
| The witness checks its clock against the age of the rival's news | Reasoned. A parked vehicle has no fresh news |
| The witness tells the vehicle by letter how long ago the newcomer began | Reasoned. A late letter makes the newcomer seem later than it was |
| The vehicle floods its time of day, and the witness converts | Reasoned. A true second drive whose clock was put forward meanwhile would win |
| **Compare two durations** | Chosen |

**Fix.** A life that is cast out floods, once, for how long it has stored in company by its steady clock. A robot remembers, by its own steady clock, when it last saw a neighbour's life in sync and with nothing stored.
If that is less long ago, the neighbour's life is surely the later, and the witness floods that. No wall clock has a say, so there is no threshold. A delay on the way only makes the witness keep silent.
The vehicle [waits 5 s](bug-wrong-clock-stalls-the-first-vehicle.md) before it gives up its log, which is time enough.

**Cost.** Nothing in a shift without a used id, apart from one number in memory for each life that a robot has seen begin. Otherwise one record of about 15 B for each outcast life, and one from each neighbour that can overrule a clock.

**What is left.** The clocks still decide if the courier has restarted, if the first vehicle is off or has only just restarted, or if the newcomer began alone.
The vehicle waits only for a rival that seems to have begun before most of the fleet. Otherwise it stalls, gets its id back from the witness, and asks for a restart. Nothing is lost in any of these.

**Tests.** `test_nor_does_it_by_a_courier`, and the two after it for fast clocks.
