# A curve with a width for each short leg is pinched shut

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A curve is drawn in legs of 0.8 m, with widths of 5.0 to 5.4 m. A vehicle with a radius of 1.5 m gets -1.30 m down its middle. If every leg has the least of those widths it gets +0.68 m. All 80 random curves with legs of up to 1 m were pinched, and none of 40 with legs of 3 m.

**Cause.** By reading: at each change of width, `slabs_of` in `world/slabs.py` cuts every wider slab within 1 m as at a face. That takes in the next joint, or the next wide leg, and leaves a sliver of rock.

**Fix.** A face takes only the shoulders: it leaves each slab the width that goes on from there.

**Test.** `tests/clearance/test_mixed_widths.py::test_a_curve_with_a_width_for_each_short_leg_is_open`.
