"""Names for the array types in signatures."""

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.floating]  # Always 64 bits; NumPy's own stubs often lose track of that.
Ints = NDArray[np.int64]
Bools = NDArray[np.bool_]
