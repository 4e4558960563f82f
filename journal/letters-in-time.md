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
