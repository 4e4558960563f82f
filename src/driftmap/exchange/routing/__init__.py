"""Who can be reached and by which way, and the letters that go there."""
