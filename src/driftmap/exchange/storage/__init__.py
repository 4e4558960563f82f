"""Which records are live, and the archives that keep them."""
