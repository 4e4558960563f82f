import os
from pathlib import Path

import pytest
from hypothesis import settings

import driftmap  # noqa: F401  Limits BLAS threads before NumPy loads.

settings.register_profile("quick", derandomize=True, deadline=None, max_examples=50, database=None)
settings.load_profile("quick")


@pytest.fixture(scope="session")
def public_data():
    """The folder of public data sets; a test that asks for it is skipped where it is absent."""
    folder = Path(os.environ.get("DRIFTMAP_DATA", Path(__file__).parents[2] / "shared" / "data"))
    if not folder.is_dir():
        pytest.skip("the public data sets are not here; set DRIFTMAP_DATA")
    return folder
