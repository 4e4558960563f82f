# Repeats on slow links

**The problem.** Three robots in a row, with 11 s of delay and 5% loss on each link, sent 33,652 bytes over one link in 176 s. The test allows 33,000, and f84919f sent 28,187.
Records had hardly grown (677 bytes against 551), and no closure's end was copied. All the letters were copies of terms (`receipts.md`) and their acknowledgements: 8,171 bytes, of which 1,649 were distinct.

There were two causes. A copy was repeated after 3, 6 and 12 s, though no answer could be back in under 22 s. And the link believed a first round trip of 2 s at most, in case the neighbour
had been paused, so it needed 90 s to learn the true one. Meanwhile it repeated records and probed.

| | bytes on the busier link at 11 s | at 30 s | bytes of letters at 11 s |
| --- | --- | --- | --- |
| f84919f | 28,187 | 73,362 | 0 |
| with copies of terms | 33,652 | 82,746 | 8,171 |
| a copy's wait begins after the slowest link's round trip, for each hop | 31,583 | 79,351 | 4,989 |
| **and a first round trip is believed up to the time that the handshake took** | 27,047 | 65,455 | 2,416 |

We guessed that the first change would do. But it used a round trip that was still wrong, and another seed sent 33,049 bytes and did not settle in time. With both, four other seeds sent 26,299 to 29,675.
The second change was not measured by itself. Neither changes a link whose round trip is under 1 s and whose handshake takes under 2 s.

**Not chosen.** A first wait of 30 s for every copy needs no round trip, but on ordinary links it leaves a term without its keepers for ten times as long after a lost letter.

**Limits.** A robot knows only its own links, so a copy that crosses a slow link further off is still repeated early. The letters about closures keep their own patience.

**Test.** `test_robots_settle_over_slow_links_and_do_not_fill_them_with_repeats`.
