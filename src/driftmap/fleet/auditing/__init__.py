"""A fleet's side of its audit: watching and probing the robots, and handing in what was seen."""
