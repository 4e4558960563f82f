"""What the operating system provides: processes, cores, files and the cache of compiled kernels."""
