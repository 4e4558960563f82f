"""Solution separation: error bars for a stretch in which one of a robot's sensors disagrees with the others.

It asks nothing about the kind of fault, and changes no mean and no verdict. `windows` says where in the log
to look, `fits` solves a window's `graph`, `blames` finds each sensor that could be wrong there, and `rivals`
puts each such fit in the place of the believed one. See journal/one-cover.md.
"""
