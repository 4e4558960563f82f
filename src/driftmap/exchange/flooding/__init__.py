"""Getting every owner's records to every robot, as streams."""
