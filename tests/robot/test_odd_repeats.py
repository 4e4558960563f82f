"""Posts that repeat what is stored, but not to the letter."""

import json
import random
import re
import sys
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from driftmap import Fleet
from tests.fleet.support import entries
from tests.open_bugs import with_control
from tests.robot.test_front import started
from tests.robot.toy import body, odometry, prior


def test_a_repeat_may_have_one_more_null_column():
    """A table's writer gives every row all the columns of its batch."""
    robot, nulls = started(), {"from": None, "to": None}
    robot.post(body(prior()), 0.0)
    assert robot.post(body(prior() | nulls, odometry(1, 0, 1)), 1.0) == 1


def peak_bytes(process):
    return 1024 * int(re.search(r"VmHWM:\s+(\d+)", (process / "status").read_text())[1])


def post_whole(url, log):
    request = urllib.request.Request(f"{url}/v1/measurements", json.dumps(log).encode())
    request.add_header("Content-Type", "application/json")
    urllib.request.urlopen(request).close()


@pytest.mark.long
@pytest.mark.skipif(sys.platform != "linux", reason="it reads a process's peak memory from /proc")
@with_control
def test_a_refused_repeat_takes_little_memory(trigger):
    """The control has a gap in place of the change, and repeats nothing."""
    noise, log = random.Random(0), [prior()]
    for seq in range(1, 120_000):
        value = [round(noise.gauss(mean, 0.0005), 6) for mean in (0.05, 0, 0)]
        log.append(odometry(seq, seq - 1, seq, value=value))
    with Fleet(robots=1) as fleet:
        if trigger:
            post_whole(fleet.urls[0], log)
        fleet.wait_until_settled()
        log[-1]["t" if trigger else "seq"] += 1
        process = Path("/proc", str(entries(fleet.folder)[0]["pid"]))
        (process / "clear_refs").write_text("5")  # Resets the peak.
        before = peak_bytes(process)
        with pytest.raises(urllib.error.HTTPError, match="409"):
            post_whole(fleet.urls[0], log)
        times = (peak_bytes(process) - before) / len(json.dumps(log))
    assert times < 3, f"it takes {times:.1f} times its size"
