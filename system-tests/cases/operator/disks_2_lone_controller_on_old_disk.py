"""A controller whose disk and configuration predate the other controllers acknowledges writes that are then set aside.

Promise: An acknowledged write survives.
Steps: take a snapshot of a cluster of one node. Grow it to three controllers, and stop them. Start the first node from the snapshot, with
its file of that time, and write to a new index. Start the other two.
Expected: the write is refused, or it stays. Actual: 201, and then 404 on every node.
--control gives the first node a file that lists all three.
"""
from _lone_controller import restore_first_controller
from _operations import run_case

run_case(lambda deployment: restore_first_controller(deployment, is_store_down=False))
