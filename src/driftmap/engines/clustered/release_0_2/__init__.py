"""Reads what release 0.2 stored, and writes none of it.

Its records stay evidence, below any that this release issues, until their owner has issued the same
measurements afresh and withdraws them. So those of a robot that never returns stay for good.
"""

from driftmap.engines.clustered.release_0_2.inheritance import Inheritance
from driftmap.engines.clustered.release_0_2.notes import upgrade_notes
from driftmap.engines.clustered.release_0_2.records import EDGE_TOPICS, TOPICS, content_of

__all__ = ["EDGE_TOPICS", "TOPICS", "Inheritance", "content_of", "upgrade_notes"]
