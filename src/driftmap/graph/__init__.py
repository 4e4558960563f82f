"""The shared graph: from the factors that a robot holds to its belief about the map."""


def warm_up() -> None:
    """Runs every kernel once. Importing the package, for its vocabulary alone, loads none of them."""
    from driftmap.graph import warm

    warm.warm_up()
