"""What each robot says of itself: its life, how much it has shared, and where it is."""
