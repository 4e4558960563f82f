"""A message to the map: what some measurements say about landmarks, once their poses are marginalised."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from driftmap.model.arrays import Floats, Ints

PoseKey = tuple[int, int]  # Robot, pose id. A landmark's key is its plain id.


@dataclass(frozen=True, slots=True, eq=False)
class Gaussian:
    """Information form, about a shape: cost = ½ δᵀ Λ δ − ηᵀ δ, where δ moves the points.

    The points are in any one frame, and no rigid motion of them changes the cost. With a `pin`, the frame is
    that pose's, and only a rigid motion of the points and the pose together changes nothing.
    """

    landmarks: Ints  # Ascending.
    points: Floats  # (n, dim)
    information: Floats | None  # Λ, (n · dim, n · dim). None for a message with η alone.
    vector: Floats  # η, (n · dim,)
    pin: PoseKey | None = None  # Only for a message with η alone.

    @staticmethod
    def product(messages: Sequence["Gaussian"]) -> "Gaussian":
        """Λ = Σ Λ and η = Σ η, for messages that put the landmarks which they share at the same points."""
        landmarks = np.unique(np.concatenate([message.landmarks for message in messages]))
        points = np.empty((len(landmarks), messages[0].points.shape[1]))
        information, vector = np.zeros((points.size, points.size)), np.zeros(points.size)
        for message in messages:
            places = np.searchsorted(landmarks, message.landmarks)
            at = np.arange(points.size).reshape(points.shape)[places].ravel()
            points[places] = message.points
            vector[at] += message.vector
            information[np.ix_(at, at)] += 0.0 if message.information is None else message.information
        return Gaussian(landmarks, points, information, vector)

    def marginal(self, landmarks: Ints) -> "Gaussian":
        """Eliminates the others, o: Λ = Λkk − Λko Λoo⁺ Λok, η = ηk − Λko Λoo⁺ ηo."""
        assert self.information is not None
        kept = np.isin(self.landmarks, landmarks)
        k, o = (np.flatnonzero(np.repeat(which, self.points.shape[1])) for which in (kept, ~kept))
        across = self.information[np.ix_(k, o)]
        gain = across @ np.linalg.pinv(self.information[np.ix_(o, o)], hermitian=True, rcond=1e-12)
        information = self.information[np.ix_(k, k)] - gain @ across.T
        return Gaussian(
            self.landmarks[kept], self.points[kept], information, self.vector[k] - gain @ self.vector[o]
        )
