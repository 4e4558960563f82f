"""A survey that a record states already is not flooded again: the next term covers it, as a *copy*.

A robot is given a survey at every pass, so there are a hundred times as many as the mine has. A copy is one
number, made of its seq and a checksum of the survey. It is in a belief's evidence as far as that survey is.
"""

from typing import TypeVar

from driftmap.engines.clustered.contract import Subject
from driftmap.gaussian.factor import MINE, Claim
from driftmap.model.arrays import Ints

_SURVEY_BITS = 30
Numbers = TypeVar("Numbers", int, Ints)


def survey_of(claim: Claim) -> int | None:
    """Its checksum, if it is a survey."""
    if claim.name[:2] != (MINE[0], Subject.SINGLE):
        return None
    return (claim.name[2] + claim.name[3]) % 2**_SURVEY_BITS


def copy_of(seq: int, survey: int) -> int:
    return seq << _SURVEY_BITS | survey


def seq_and_survey(copy: Numbers) -> tuple[Numbers, Numbers]:
    return copy >> _SURVEY_BITS, copy & (2**_SURVEY_BITS - 1)
