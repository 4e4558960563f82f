# Closures that were not agreed in time

## A third of all letters lost

After a silence the owner sent one item, and the rest only once that was answered. So four letters in a row had to get through, which they do one time in five, and each try took 2.3 s.
Now the probe is one whole letter of the newest items. Over nine draws of the losses, settling went from 6.8 to 38 s (median 19.5) to 5.5 to 26 s (median 12). The bytes are about the same.

## Search seed 9400333

A robot lost its archive among tags 1.5 m apart, and had 190 kB to fetch over 100 kbps with a fifth of the datagrams lost. Its asks were answered at once, but it reads no such letter until it has caught up.
That took 38 s, because copies of terms, of 10 kB each, took about a third of the link. It could not read those either, so they were repeated, and those for a robot that had just died went to and fro for 8 s.

| option | why not, or result |
| --- | --- |
| read copies while catching up | It ends the repeats, but new copies would take their place at the same rate |
| send nothing new to a silent keeper | By the trace it saves about 3 s, and leaves the copies that circle |
| **copies get only the room that all else leaves on a link** | Nothing waits for them. Settling went from 33.8 to 17.5 s |

## A crowd over 20 kbps: 42 s, then 31

Two robots agree 630 closures after the stop, of which three quarters are promoted. The link carries about 60 kB each way in 30 s. Each figure is one run of that schedule, on top of the last that was kept.

| change | settled after, s | |
| --- | --- | --- |
| none | 42.3 | |
| the two changes above | 47.3 | a false probe now costs a letter of asks and their answers |
| new pins wait while answers are expected | 40.3 | each conditional had been sent up to three times |
| an answer has no gradient if the closure gets no term | 34.0 | kept |
| new pins wait until the robot has finished agreeing | 30.8 | kept, and **still a miss** |
| no restatements while answers are expected | 31.3 | dropped, though the rows below have it |
| patience counts the replies that were just sent | 35.3 | dropped |
| the probe is whole only once loss is likely | 31.3 | dropped: with a third lost, the median went from 12 to 18 s, and one draw to 34 |
| pins also wait for the peer's terms | 33.5 | dropped: it saves 10 kB, but the link idles meanwhile |
| 2.5 times the patience for each byte, without that wait | 30.5 | dropped: with a third lost, one draw was unsettled after 120 s |

What is left is mostly conditionals, of about 100 B each.

## Hours apart, and thousands a minute: not mended

After 4 hours apart, two real robots with 12,040 closures settled in 95 s, with 68 s of CPU on one. An ask is 16 B and an answer 33, so the letters alone need about 25 s of a 100 kbps link.
Both would have to fall to a third. No one part is large: of 19 s under the profiler for 2,005 closures, the peer's windows take 3.1, weighing 2.5, conditionals 3.6, hearing the answers 1.8 and making terms 1.5.
Checking a term's needs one by one had taken 7 s more, and was quadratic.

The letters can't be made to follow the map alone. Each closure moves the peer's poses near it, by 0.4 mrad a sigma, and only its owner knows its value. But that needs a few bits of each, so it doesn't excuse the miss.

With 2,000 closures a minute between two robots, nearly all are promoted. Of 269 s under the profiler, 56 compared every two conditionals, which is now an index. Reviewing relics takes 46 more, and renewing conditionals 60.

MRCLAM has no such closures. Of 208 s for its first 200 s, 94 select again with the sensors' biases taken out, mostly from a cold start.

**A fault of the quick start.** A start shelves a closure to an absent peer unless a raw record spans its pose. After a lost archive that record may be issued a step later,
and 29 closures stayed shelved until the next start promoted them, which changed a variance by 0.18% (`--aim tilts --seed 9511160`). The shelf is now looked over
whenever path is issued, which reads nothing from the log.
