"""A controller whose disk and configuration predate the other controllers acknowledges writes while its object store is down.

Promise: An acknowledged write survives.
Steps: those of disks-2, but the store is down while the first node starts and takes the writes.
Expected: the write is refused, or it stays. Actual: 201, and then 404 on every node.
--control gives the first node a file that lists all three.
"""
from _lone_controller import restore_first_controller
from _operations import run_case

run_case(lambda deployment: restore_first_controller(deployment, is_store_down=True))
