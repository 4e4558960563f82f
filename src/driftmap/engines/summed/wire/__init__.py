"""The bytes of records, letters and sums."""
