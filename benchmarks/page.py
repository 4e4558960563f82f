"""How long the live page takes to paint the full-size mine, in a browser without a GPU, and what it asks.

Run it from the checkout: python -m benchmarks.page
"""

import statistics
import time
from collections import Counter

from driftmap.formats import open_source
from tests.view.browser import chromium
from tests.view.mock_fleet import MockFleet

WATCH_S = 10
# Reading a pixel back makes the browser finish the frame before the clock is read.
FRAMES = """([zoom, magnify]) => {
  const { map } = live, pen = map.canvas.getContext("2d"), times = [];
  map.choose("magnify", magnify);
  map.choose("fit");
  map.paint();
  map.fitting = false;
  map.camera.scale *= zoom;
  for (let frame = 0; frame < 40; frame++) {
    const began = performance.now();
    map.camera.pan(1, 0);
    map.paint();
    pen.getImageData(0, 0, 1, 1);
    times.push(performance.now() - began);
  }
  return [times, map.painter.tally];
}"""
UPDATE = """() => {
  const began = performance.now();
  live.showMap();
  live.map.paint();
  return performance.now() - began;
}"""


def main() -> None:
    fleet = MockFleet(open_source("underfold"), 300.0)
    with fleet.page() as url, chromium() as browser:
        tab = browser.new_page(viewport={"width": 1360, "height": 820})
        tab.goto(url)
        tab.wait_for_timeout(5000)
        fleet.calls.clear()
        for _ in range(WATCH_S * 10):
            fleet.version += 1
            time.sleep(0.1)
        calls: Counter[str] = Counter()
        for (_, call), count in fleet.calls.copy().items():
            calls[call] += count
        print("calls a second:", {call: count / WATCH_S for call, count in calls.items()})
        print(f"a new state: {statistics.median(tab.evaluate(UPDATE) for _ in range(9)):.0f} ms")
        for zoom, magnify in [(1, None), (1, 2000), (4, None), (4, 1000), (30, None)]:
            times_ms, tally = tab.evaluate(FRAMES, [zoom, magnify])
            print(
                f"zoom {zoom}, magnified {magnify or 'to fit'}: {tally['landmarks']} landmarks, "
                f"{tally['ellipses']} ellipses, a frame in {statistics.median(times_ms):.0f} ms "
                f"(most {max(times_ms):.0f})"
            )


if __name__ == "__main__":
    main()
