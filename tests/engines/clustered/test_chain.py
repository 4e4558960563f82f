import numpy as np
import pytest

from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.chain.window import Window, grown
from driftmap.gaussian.message import Gaussian
from tests.engines.clustered.drives import chain_of, drive, normal_equations

DIMS = pytest.mark.parametrize("dim", [2, 3])


@DIMS
@pytest.mark.parametrize("pins", [(False, False), (True, False), (False, True), (True, True)])
def test_a_window_is_the_dense_conditional(dim, pins):
    window = Window.of(chain_of(dim, drive(dim, 60, step_m=0.2)), None, *pins)
    dof, (information, vector) = window.group.dof, normal_equations(window.settled.fit)
    assert np.abs(np.linalg.lstsq(information, vector, rcond=1e-12)[0]).max() < 1e-4
    information = normal_equations(window.settled.last.fit)[0]
    free = np.arange(dof * pins[0], dof * (60 - pins[1]))
    covariance = np.linalg.inv(information[np.ix_(free, free)])
    gains = -covariance @ information[free]
    a, b = (slice(dof * (pose - pins[0]), dof * (pose - pins[0] + 1)) for pose in (3, 9))
    at_pins = (dof * window.pins[:, None] + np.arange(dof)).ravel()
    np.testing.assert_allclose(window.gains[3], gains[a, 60 * dof :], atol=1e-3)
    np.testing.assert_allclose(window.pin_gains[3], gains[a][:, at_pins], atol=3e-3)
    np.testing.assert_allclose(window.covariances_with(9)[3], covariance[a, b], atol=2e-8)
    np.testing.assert_allclose(window.covariances_with(3)[9], covariance[b, a], atol=2e-8)


@DIMS
def test_a_message_is_the_dense_marginal(dim):
    fit = Fit.reckoned(chain_of(dim, drive(dim, 60, step_m=0.2)))
    message, (information, vector), cut = (
        fit.eliminated().message(),
        normal_equations(fit),
        60 * (3 * dim - 3),
    )
    gain = np.linalg.solve(information[:cut, :cut], information[:cut, cut:]).T
    np.testing.assert_allclose(
        message.information, information[cut:, cut:] - gain @ information[:cut, cut:], atol=1e-3
    )
    np.testing.assert_allclose(message.vector, vector[cut:] - gain @ vector[:cut], atol=1e-4)


@DIMS
def test_the_surroundings_set_the_shape_whatever_their_frame(dim):
    own, other = (Fit.reckoned(chain_of(dim, drive(dim, 60, seed, 0.2))) for seed in (1, 2))
    group = own.chain.group
    elsewhere = group.exp(np.arange(1.0, group.dof + 1))
    other = Fit(
        other.chain, group.compose(elsewhere, other.poses), group.from_local(elsewhere, other.points).copy()
    )
    said = other.settled().fit.eliminated().message()
    sure = Gaussian(said.landmarks, said.points, 1e4 * said.information, 1e4 * said.vector)
    settled = own.settled(near=[sure])
    lengths = [np.linalg.norm(points - points[0], axis=1) for points in (settled.fit.points, said.points)]
    np.testing.assert_allclose(*lengths, atol=3e-4)
    assert settled.converged and 0.1 < settled.strain < 60


def test_a_window_grows_until_the_hold_has_faded():
    chain = chain_of(2, drive(2, 1500, spacing_m=15.0))

    def window_over(first, last):
        return max(first, 0), Window.of(chain.part(max(first, 0), min(last, 1499)))

    (start, window), whole = grown(chain.group, 600, 600, window_over), Window.of(chain)
    assert 201 < len(window.poses) < 1500
    np.testing.assert_allclose(np.diag(window.spreads[600 - start]), np.diag(whole.spreads[600]), rtol=0.01)
