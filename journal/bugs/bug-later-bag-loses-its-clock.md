# A later bag's path is exported on the first bag's clock

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Two bags are recorded an hour apart, and are converted, run and exported. The stamps of `1.tum` are 3,600 s from its bag's, and `export` gives no note. Bags that overlap keep their stamps.

**Cause.** `Bags` in `formats/bags/source.py` has one `start_s`, the first bag's, and so has `about.json`.

**Fix.** `about.json` has `leads_s`, by robot. The export of a further shift still uses one clock for each day.

**Test.** `tests/formats/test_bag_axes_and_clocks.py::test_a_later_bags_path_is_exported_on_its_own_clock`.
