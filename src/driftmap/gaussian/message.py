"""A message to the map: what some measurements say about landmarks, once their poses are marginalised."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from driftmap.model.arrays import Floats, Ints

PoseKey = tuple[int, int]  # Robot, pose id. A landmark's key is its plain id.


def with_up(points: Floats, up: Floats | None) -> Floats:
    """The points, and then the direction up if there is one. It turns as they do, but doesn't shift."""
    return points if up is None else np.vstack([points, up])


@dataclass(frozen=True, slots=True, eq=False)
class Gaussian:
    """Information form, about a shape: cost = ½ δᵀ Λ δ − ηᵀ δ, where δ moves the points, `up` and any pins.

    They are in any one frame, and no rigid motion of them all changes the cost. A pin's δ is in its tangent.
    """

    landmarks: Ints  # Ascending.
    points: Floats  # (n, dim)
    information: Floats | None  # Λ. None for a message with η alone.
    vector: Floats  # η
    pins: Mapping[PoseKey, Floats] = field(default_factory=dict)
    bias: Floats | None = field(default=None, kw_only=True)  # The part of η that is due to a `Calibration`.
    excess: Floats | None = field(default=None, kw_only=True)  # η's covariance beyond Λ.
    is_biased: bool = field(default=False, kw_only=True)  # Its owner is sure of that.
    up: Floats | None = field(default=None, kw_only=True)  # The vertical in that frame, if it has tilts.

    @property
    def shape(self) -> Floats:
        return with_up(self.points, self.up)

    @staticmethod
    def product(messages: Sequence["Gaussian"]) -> "Gaussian":
        """Λ = Σ Λ and η = Σ η, for messages that put whatever they share at the same places."""
        landmarks = np.unique(np.concatenate([message.landmarks for message in messages]))
        pins, dim = {key: pose for m in messages for key, pose in m.pins.items()}, messages[0].points.shape[1]
        points, dof = np.empty((len(landmarks), dim)), dim * (dim + 1) // 2
        up = next((message.up for message in messages if message.up is not None), None)
        size = (width := with_up(points, up).size) + dof * len(pins)
        information, vector, columns = np.zeros((size, size)), np.zeros(size), np.arange(size)
        of_pins = dict(zip(pins, columns[width:].reshape(-1, dof), strict=True))
        bias, excess = np.zeros(size), np.zeros((size, size))
        for message in messages:
            places = np.searchsorted(landmarks, message.landmarks)
            at = columns[: points.size].reshape(points.shape)[places].ravel()
            of_up = columns[points.size : 0 if message.up is None else width]
            at = np.concatenate([at, of_up, *(of_pins[key] for key in message.pins)])
            points[places] = message.points
            vector[at] += message.vector
            bias[at] += 0.0 if message.bias is None else message.bias
            information[at[:, None], at] += 0.0 if message.information is None else message.information
            if message.excess is not None:
                excess[at[:, None], at] += message.excess
        plain = Gaussian(landmarks, points, information, vector, pins, up=up)
        return replace(plain, bias=bias, excess=excess, is_biased=any(m.is_biased for m in messages))

    def reciprocal(self) -> "Gaussian":
        """The message that takes this one out of a product."""
        information = None if self.information is None else -self.information
        bias, excess = (None if each is None else -each for each in (self.bias, self.excess))
        return replace(self, information=information, vector=-self.vector, bias=bias, excess=excess)

    def marginal(self, landmarks: Ints, keeps_up: bool = False) -> "Gaussian":
        """Eliminates the others, o: Λ = Λkk − Λko Λoo⁺ Λok, η = ηk − Λko Λoo⁺ ηo."""
        assert self.information is not None and not self.pins
        kept = np.isin(self.landmarks, landmarks)
        stays = kept if self.up is None else np.append(kept, keeps_up)
        k, o = (np.flatnonzero(np.repeat(which, self.points.shape[1])) for which in (stays, ~stays))
        across = self.information[np.ix_(k, o)]
        gain = across @ np.linalg.pinv(self.information[np.ix_(o, o)], hermitian=True, rcond=1e-12)
        information = self.information[np.ix_(k, k)] - gain @ across.T
        return Gaussian(
            self.landmarks[kept],
            self.points[kept],
            information,
            self.vector[k] - gain @ self.vector[o],
            up=self.up if keeps_up else None,
        )
