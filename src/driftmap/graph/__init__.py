"""The shared graph: from the factors that a robot holds to its belief about the map."""


def warm_up(folding: bool = True) -> None:
    """Runs every kernel once. Importing the package, for its vocabulary alone, loads none of them.

    Folding's kernels take as long to compile as all the rest, and a small run never reaches them.
    """
    from driftmap.graph import warm

    warm.warm_up(folding)
