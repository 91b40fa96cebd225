"""A controller on a disk from before the other controllers goes on acknowledging writes after its object store has returned.

Promise: An acknowledged write survives.
Steps: those of known-3, but the store returns before the writes.
Expected: health reports the doubt during the outage. Afterwards the write is refused, or it stays. Actual: 201, and then 404 on every node.
--control gives the first node a file that lists all three.
"""
from _lone_controller import restore_first_controller
from _operations import run_case

run_case(lambda deployment: restore_first_controller(deployment, is_store_down=True, returns_store_first=True))
