"""The radios alone, on what real engines sent."""
