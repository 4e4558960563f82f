"""`python -m driftmap`."""

from driftmap.cli import main

main()
