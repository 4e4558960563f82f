"""The comparisons and timings from which the promises are judged."""
