"""The live bridge between a ROS 2 vehicle and its robot.

`graph` hears the topics, `window` turns their last seconds into measurements by the rules of bags, `spool`
keeps both over a restart, `courier` posts and asks, and `speaker` publishes the answer. `running` joins them.
"""
