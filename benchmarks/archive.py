"""The archive on disk as it grows to a shift's million records: CPU, memory, pauses and restart time.

python -m benchmarks.archive [RECORDS]
"""

import random
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from driftmap.exchange import SqliteArchive
from driftmap.model.messages import Record
from driftmap.model.spans import Held

OWNERS = 400
RECORDS_PER_SAVE = 160


def main(count):
    chance, process = random.Random(0), psutil.Process()
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "archive"
        archive, stops, pauses_s = SqliteArchive(path), [0] * OWNERS, []
        start_s, start_bytes = time.process_time(), process.memory_info().rss
        for number in range(1, count + 1):
            owner, topic = chance.randrange(OWNERS), number % 2
            body = chance.randbytes(30 if topic else 120)
            first, stops[owner] = stops[owner], stops[owner] + 15
            archive.put(Held(Record(owner, topic, first, first + 14, 0, body), 1, stops[owner]))
            archive.advance((owner, 1), stops[owner])
            if number % RECORDS_PER_SAVE == 0:
                before_s = time.perf_counter()
                archive.save()
                pauses_s.append(time.perf_counter() - before_s)
            if number % (count // 4) == 0:
                each_s, start_s = (time.process_time() - start_s) / (count // 4), time.process_time()
                grown_mb = (process.memory_info().rss - start_bytes) / 1e6
                print(f"{number} records: {each_s * 1e6:.0f} µs each, memory +{grown_mb:.1f} MB", flush=True)
        archive.close()
        print("save in ms, median/p99/p99.9:", np.percentile(pauses_s, [50, 99, 99.9]).round(4) * 1e3)
        start_s = time.process_time()
        archive = SqliteArchive(path)
        opened_s = time.process_time()
        assert sum(1 for _ in archive.live()) == count
        print(f"{path.stat().st_size / 1e6:.0f} MB; open {opened_s - start_s:.2f} s of CPU, ", end="")
        print(f"read all {time.process_time() - opened_s:.2f} s")


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 1_000_000)
