"""The history checker: clients and faults on real robots, a record of all they did, and its judges.

It uses only what any client can: HTTP, the control API, and copies of a stopped robot's folder. Beside some
posts goes a repeat, an altered measurement or a gap, none of which may move `acknowledged`. Faults overlap,
and all are repaired by the input's end. Then the fleet settles, hears old datagrams again and has robots
restarted, with answers taken before and after, and every log is read back. A fleet that ends in several
groups gets no replay, because across a split an old datagram can be news.
"""
