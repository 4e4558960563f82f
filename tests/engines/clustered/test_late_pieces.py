"""A piece is summed after the path that follows it."""

from tests.engines.clustered.drives import drive
from tests.engines.clustered.owner import Owner, with_prior


def test_its_joint_needs_its_last_step_which_a_shorter_telling_lacks():
    owner = Owner(2, with_prior(2, drive(2, 500, 1)))
    owner.feed()
    owner.terms, owner.records = [term for term in owner.terms if not len(term.needs)][1:], []
    owner.restart()
    [term] = owner.path.step(owner.view, flush=True).terms
    steps = [m.seq for m in owner.log[: term.joint.cover.ranges[0, 0]] if hasattr(m, "to")]
    assert steps[-1] in term.joint.needs[:, 1]
