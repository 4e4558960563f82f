"""Everything that a fleet can be run on, behind `open_source`, and the files that answers are saved as."""

from driftmap.formats.data_set import DataSet
from driftmap.formats.recording import Recording, write_recording
from driftmap.formats.sources import open_source
from driftmap.formats.vertices import write_map
from driftmap.world import scenario_names

__all__ = ["DataSet", "Recording", "open_source", "scenario_names", "write_map", "write_recording"]
