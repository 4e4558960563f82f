"""From a set of claims to a belief: which frames exist, which claims are in, and the optimum of those.

A claim is in at full weight or out. The outcome is a function of the set of claims, so robots that hold the
same claims agree. `backbone` finds what needs no test, `growth` adds the measurements and associations that
pass theirs, `resolution` settles landmarks that are left in several places, and `selection` runs them all.
"""


def warm_up() -> None:
    """Runs every kernel once. Importing the package loads none of them."""
    from driftmap.outliers.warm import run_kernels

    run_kernels()
