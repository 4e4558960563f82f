"""Monte Carlo experiments: engines and settings, each run over many seeds."""

from driftmap.virtual.sweep.files import save
from driftmap.virtual.sweep.runs import Case, Sample, Sweep, cases_of
from driftmap.virtual.sweep.summary import Summary, summarise
from driftmap.virtual.sweep.table import failures, table

__all__ = ["Case", "Sample", "Summary", "Sweep", "cases_of", "failures", "save", "summarise", "table"]
