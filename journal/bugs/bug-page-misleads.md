# R2: the live page and the report said what was not so

**Found by** a tester of the page in a browser, and the clients' tester, both models.

| showed as | cause | fix |
| --- | --- | --- |
| healthy and settled robots were "up to 75 s behind" | a status has the ages of the last solve | it is only a bound. A robot that may lag is asked for a fresh answer, four at a time and for a tenth of the time at most |
| "none behind" at 1 kbps, with news 170 s old | lags were measured from the best-informed peer, and excused up to twice the median | they are measured from each robot's own log, which the status dates with `own_age_s`. Pauses that the page has seen don't count |
| "settled" while another machine's robot was cut off | groups came from this machine's faults | they are parted by the robots' own lists of peers |
| "none behind" with robots down | the header counted one state | it counts the list |
| "8 behind, cut off by a fault" at the end of a run | the run's own checks looked like faults | the page names them |
| a sighting of 3 s ago was 39 s or 57 years old | one offset served all clients' clocks | each robot's `t` is counted back from when it stored its newest |
| a frozen fleet was "keeping up" for 30 s | that was a call's timeout | an answer that is 4 s late shows |
| the report's "whole fleet" had 10 of 34 tags, and the wrong largest error | one answer stood for its group | all answers count |
| 0.09 mm "from the final batch solution", with robots 13 mm apart | each robot has its own | the caption says so |

Also: robots that have not been asked yet are called so, an unknown robot in the address is named, and a search is tried again when the map comes.

**What lost.** Counts of the measurements held need no solve, but dead and retired robots put an unknown constant in them. The earlier rule, 30 s beyond twice the median, hid a fleet that lags as a whole.

**Left.** A page that is opened just after a fleet's long pause hasn't seen the pause, and lists its robots until their first news comes, about 15 s later.

**Cost.** While the page is open, robots that may lag solve more often. The report reads every answer.

**Tests.** `tests/view/test_who_is_behind.py`, and the last in `test_report_page.py`. All nine fail on the page of 0.3.0. The split fleet's test, which was meant to show the report's bug,
passes there whenever its groups have settled.
