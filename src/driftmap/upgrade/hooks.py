"""Answers what the engine asks in `engines/clustered/legacy.py`."""

from driftmap.engines.clustered.evidence.raw import RawRecords
from driftmap.engines.clustered.evidence.shared import Shared
from driftmap.engines.clustered.recovery.retained_records import RetainedRecords
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.upgrade.release_0_2.new_path import NewPath
from driftmap.upgrade.release_0_2.pulls import Pulls
from driftmap.upgrade.release_0_2.unmarked import UnmarkedRecords
from driftmap.upgrade.uncounted import OldPeers
from driftmap.upgrade.unscreened import stragglers


class Hooks(UnmarkedRecords):
    stragglers = staticmethod(stragglers)

    def parts(
        self, holdings: Holdings, raw: RawRecords, retained: RetainedRecords, shared: Shared
    ) -> tuple[Pulls, OldPeers]:
        robot, notes = self._setup.robot, self._setup.notes
        pulls = Pulls(robot, notes, retained, NewPath(holdings, raw), shared.published)
        return pulls, OldPeers(robot, notes, shared)
