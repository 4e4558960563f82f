"""Monte Carlo experiments: engines and settings, each run over many seeds."""

from driftmap.virtual.sweep.output import save, table
from driftmap.virtual.sweep.runs import Case, Sample, cases_of, sweep
from driftmap.virtual.sweep.summary import Summary, summarise

__all__ = ["Case", "Sample", "Summary", "cases_of", "save", "summarise", "sweep", "table"]
