"""Names for the array types in signatures."""

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.floating]  # Always 64 bits; NumPy's own stubs often lose track of that.
Ints = NDArray[np.int64]
Places = NDArray[np.uint32]  # Positions for an inner loop: small, and never counted from the end.
Bools = NDArray[np.bool_]
