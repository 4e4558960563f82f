# A converted day is refused if its drawing was saved again

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** This was a lead. A drawing in degrees is saved again with seven decimals, which moves its portal by 5 mm. A day that is converted from it is refused under `--from`, as being in another mine. The same day runs from its scenario.

**Cause.** `convert` measures the drawing from its own first vertex, and `fleet/folders/succession.py` wants that grid to equal the fleet's exactly.

**Fix.** A day whose grid differs only by rounding is moved onto the fleet's tags. Merely accepting the grid was tried first, but the seventh decimal of a latitude moves every tag by 11 mm, which is another mine.

**Test.** `tests/fleet/test_converted_drawings.py`.
