"""`driftmap plan`: what a mine's tags and radios allow any engine, worked out without running one."""
