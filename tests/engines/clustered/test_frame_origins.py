"""A local frame's origin must be placed by all the summed path around it.

The retained records are all that robot 5 held of robot 3 in schedule 9103922, as its notes had them. The
terms are one life's. The conditionals are another's, which left the step from pose 15 to 16 raw. The prior is
missing.
"""

from base64 import b64decode
from dataclasses import replace
from pathlib import Path

from driftmap.engines.clustered.evidence.evidence import choose
from driftmap.engines.clustered.evidence.raw import Item, brought_by, items_in, named_by
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire import retained_records
from driftmap.engines.clustered.wire.sums import Account
from driftmap.geometry import GROUPS

LINES = Path(__file__).with_name("relics_of_two_lives.txt").read_text().split()
RECORDS = sorted(
    (retained_records.from_bytes(b64decode(line)) for line in LINES), key=lambda record: record.rank
)
RETAINED_RECORDS = [item for record in RECORDS for item in items_in(GROUPS[2], record)]


def test_a_pin_that_knows_only_a_part_of_the_summed_path_is_no_origin():
    choice = choose(Holdings(5), [], RETAINED_RECORDS)
    assert choice.coverage.has(3, 69, 139)
    assert not brought_by(choice.items)


def test_such_a_pin_stays_while_a_measurement_names_it():
    sighting = next(item for item in RETAINED_RECORDS if named_by([item]) == {(3, 15)}).claims[0]
    moved = replace(sighting, factor=replace(sighting.factor, anchor=(3, 0)))
    choice = choose(Holdings(5), [Item.of(3, None, Account.empty(), [moved])], RETAINED_RECORDS)
    assert brought_by(choice.items) == {(3, 0)}
