"""ROS 1 and ROS 2 bags, one for each robot: odometry, and tags' positions through the sensor's offset.

`files` and `storage` give a bag's messages, and `messages` turns them into rows. `odometry`, `frames` and
`sightings` work out the robot's path, its body and what it saw, and `measuring` makes measurements of those.
"""

from driftmap.formats.bags.files import is_bag
from driftmap.formats.bags.source import Bags

__all__ = ["Bags", "is_bag"]
