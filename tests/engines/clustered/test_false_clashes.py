"""A clean piece with its joint, from a long shift, and the sum that once refused it for a moved tag."""

from base64 import b64decode

import pytest

from driftmap.engines.clustered.sums.discord import clash, strain
from driftmap.engines.clustered.sums.shape import Shape
from driftmap.engines.clustered.wire.terms import Addressed

TERM = (
    "AAAAAAAAEQHD1HHpuxt7ISwrb5jCcRdw1aU3O1AVwfk50YSpf+ESG0cD0ylw6t7vm+YocDfsfZAZhIiOgNnZHftpimod2Pu4LEWm"
    "8Qsiegjt5tRTsOuCuiKIABpIDMr/2cGwwqUH1NV3zCoYXJvAgVprvMjqUHiLe6DrOIrvMWfOFE2SmD/965viH42x3DDGTUdcVAR3"
    "DqhTXzKZt87g9Oi0bIeWuKl+OF5FVOCm6B6o/6DhG1oCz8SDdGGTyzsc5B4yEKKNxhJkHQ=="
)
SUM = (
    "AAAAAAAADgHD1HHRk1fzVdQ5wX1FHwfEZwz1TR73CVggSw7sF7KNjTfVXm5VCAp8FEPPXzl1/hhIdahGKNu22eeRlePgrMchMNP1"
    "9D0aNseZSNRSlwNs67308ljXPrXVgwi0XAtYgJbepL2VQ6OmSL9UhdgtixTDjmF4pSnciEIHC3Si/XlTpaxBBjKnf8Uaxv9Vm92t"
    "1OLe1dndQhkTaxUJ9Qk4DJcpu2V0yykDt7k23pP91lIPm8zoWxo9G7qWYw=="
)


@pytest.mark.parametrize("texts", [(TERM, SUM), (SUM, TERM)], ids=["term first", "sum first"])
def test_a_joint_whose_own_layout_is_a_metre_off_does_not_clash(texts):
    shapes = [Shape(Addressed.from_bytes(b64decode(text)).share, 2, ()) for text in texts]
    assert not clash(*shapes)
    assert strain(*shapes) < 10
