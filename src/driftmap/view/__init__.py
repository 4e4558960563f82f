"""What people look at: the live page and `report.html`, which share their map and their plots."""
