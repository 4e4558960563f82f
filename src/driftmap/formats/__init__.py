"""Everything that a fleet can be run on, behind `open_source`, and the files that its answers are saved as."""

from driftmap.formats.recording import Recording, write_recording
from driftmap.formats.sources import open_source
from driftmap.world import scenario_names

__all__ = ["Recording", "open_source", "scenario_names", "write_recording"]
