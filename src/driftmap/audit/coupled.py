"""Solves with H = M + JᵀJ, where M is factorised and J holds the closures that were left out of it.

With M = R·Rᵀ and W = R⁻¹·Jᵀ, the system becomes (I + W·Wᵀ)·u = b. Its eigenvalues are at least 1, and not
much more where the map holds a closure's ends about as tightly as the closure does, so conjugate gradients
need few steps. The same fact bounds what is left: with residual r, no coordinate is off by more than |r| of
its own sigma, and bᵀ·(I + W·Wᵀ)⁻¹·b lies between bᵀu + uᵀr and that plus rᵀr.
"""

from dataclasses import dataclass

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import LinearOperator, cg

from driftmap.audit.normal import Triangle, UnsolvableError
from driftmap.model.arrays import Floats

_MAX_STEPS = 2000
_SOLVED_SIGMAS = 1e-6
_VARIANCE_SHARE = 2e-5  # How far above the exact covariance the result may be, as a share of M's.


@dataclass(frozen=True)
class Coupled:
    triangle: Triangle
    closures: sparse.csr_matrix

    def solve(self, vector: Floats) -> Floats:
        return self.triangle.coloured(self._solved(self.triangle.whitened(vector), _SOLVED_SIGMAS))

    def covariance(self, functions: Floats) -> Floats:
        """F · H⁻¹ · Fᵀ, from above, for the rows F of `functions`, which it overwrites."""
        for row in functions:
            row[:] = self.triangle.whitened(row)
        # In an orthonormal basis the tolerance holds in every direction, however thin the ellipse.
        variances, axes = np.linalg.eigh(functions @ functions.T)
        real = variances > 1e-14 * variances.max()
        sigmas, axes = np.sqrt(variances[real]), axes[:, real]
        basis = (axes / sigmas).T @ functions
        solved = np.array([self._solved(row, _VARIANCE_SHARE**0.5) for row in basis]).reshape(basis.shape)
        left = basis - np.array([self._times(row) for row in solved]).reshape(basis.shape)
        inner = basis @ solved.T + solved @ left.T + left @ left.T
        return (axes * sigmas) @ ((inner + inner.T) / 2) @ (axes * sigmas).T

    def _times(self, u: Floats) -> Floats:
        return u + self.triangle.whitened(self.closures.T @ (self.closures @ self.triangle.coloured(u)))

    def _solved(self, b: Floats, tolerance: float) -> Floats:
        operator = LinearOperator((len(b), len(b)), self._times, dtype=np.float64)
        u, failed = cg(operator, b, rtol=1e-13, atol=tolerance, maxiter=_MAX_STEPS)
        if failed:
            raise UnsolvableError("its closures are too stiff for conjugate gradients")
        return u
