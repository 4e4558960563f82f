"""ROS 1 and ROS 2 bags, one for each robot: odometry, and tags' positions through the sensor's offset."""

from driftmap.formats.bags.source import Bags, is_bag

__all__ = ["Bags", "is_bag"]
