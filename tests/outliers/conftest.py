import pytest

from driftmap.geometry import GROUPS


@pytest.fixture(params=[2, 3], ids=["2D", "3D"])
def group(request):
    return GROUPS[request.param]
