"""Checksums from the measurements at hand are those of the log."""

import msgspec

from driftmap.engines.clustered.identity.checksums import Checksums, digit_of
from tests.engines.clustered.fleet.table import demo


def test_they_agree_without_reading_the_log():
    log, reads = demo(1, 3, duration_s=50)[0], []
    log[700] = msgspec.structs.replace(log[700], value=[-0.0] * len(log[700].value))

    def read(first, last):
        reads.append(first)
        return log[first : last + 1]

    warm, cold = Checksums(read, {}), Checksums(lambda first, last: log[first : last + 1], {})
    for first in range(0, len(log), 70):
        batch = log[first : first + 70]
        assert warm.digits_of(batch) == bytes(map(digit_of, batch))
        warm.take_notes(batch[-1].seq)
        assert warm.at(max(first - 100, 0)) == cold.at(max(first - 100, 0))
    assert len(log) > 3000
    assert not reads
    assert warm.at(5) == cold.at(5)
