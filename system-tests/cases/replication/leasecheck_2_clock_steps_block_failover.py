"""leasecheck-2: while the wall clock of one follower's Raft leader is stepped every 10 s, no region takes over.

Home is killed. The clock of east's controller gains 1 s every 10 s, as under a time service that corrects by steps.
--control leaves the steps out.
"""
import sys
import time

from common import is_writable, wait_until
from faults import create_streams, run_fault_scenario, set_clock_offset

IS_CONTROL = "--control" in sys.argv
STEP_INTERVAL_SECONDS = 10
STEP_COUNT = 7


def fail_over(cluster):
    wait_until(lambda: is_writable(cluster.get_port("home")), 60, "home is writable")
    create_streams(cluster, 1)
    follower_ports = [cluster.get_port("east"), cluster.get_port("west")]
    cluster.run_command("kill", "home")
    start = time.monotonic()
    for offset_seconds in range(1, STEP_COUNT + 1):
        if not IS_CONTROL:
            set_clock_offset(cluster, "east-0", offset_seconds)
        if wait_until(lambda: any(map(is_writable, follower_ports)), STEP_INTERVAL_SECONDS):
            return False, f"a follower took over after {time.monotonic() - start:.0f} s"
    return True, f"no follower took over within {time.monotonic() - start:.0f} s"


run_fault_scenario(fail_over, 3, 1, "faketime")
