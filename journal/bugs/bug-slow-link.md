# K48: a link with 10 s of delay carried nothing

**Found** in the project's own records.

**Causes.** There were three fixed limits, one behind the other.

1. A handshake was forgotten 20 s after it began, before its echo could come.
2. A session was closed after 30 s with no acknowledgement.
3. A round trip was timed only if its datagram was among the last 64 sent. Until it is timed, all seems lost and is sent again, so it never was.

With only the first two mended, the evidence came, but three robots sent 470 kB over each link in nine minutes and never settled.

**Fix.** A handshake lasts for as long as its peer is heard. A session's silence may last longer by twice what the handshake took. A datagram's time
of leaving is kept until it is acknowledged.

**What lost.** Starting the round trip's estimate from the handshake. A robot that was paused in the middle of one would then need minutes to find a link down.

| delay each way, three robots in a row, 5% loss | 6 s | 11 s | 30 s | 100 s |
| --- | --- | --- | --- | --- |
| settled after the 20 s shift began, in virtual time | 70 s | 115 s | 335 s | 1,220 s |
| sent over one link | 12 kB | 20 kB | 56 kB | 188 kB |

That is about five round trips, so such links still miss the 30 s.

**Tests.** `test_robots_settle_over_slow_links_and_do_not_fill_them_with_repeats` and `test_a_poor_link_carries_evidence[delay]`.

## The first round trip was wasted

With 30 s of delay that test later failed. A session began with a quick link's patience, so it stalled at once, left the routes after 5 s, and asked for nothing until its first answer.

Now a handshake of over 2 s sets the patience until the first answer. Meanwhile the robot probes each second. It drops that patience if the neighbour is silent, or the answer overdue, for 5 s. So a dead neighbour is still found soon.

| three robots, 30 s of delay | settled after, in delays: median, worst | most bytes on a link by 480 s |
| --- | --- | --- |
| before, 20 seeds | 13.5, 16.5 | 70 kB |
| the link only stays in the routes (`../slow-link-only-up.patch`), 10 seeds | 13.5, 16.5 | 71 kB |
| **the handshake sets the patience,** 20 seeds | 9.5, 13.5 | 36 kB |

**Tests.** `test_a_slow_link_stays_in_the_routes_and_wastes_no_trip` and `test_a_long_handshake_on_a_quick_link_holds_nothing_up`.
