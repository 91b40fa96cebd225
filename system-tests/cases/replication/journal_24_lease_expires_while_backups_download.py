"""journal-24: a follower whose retention lease expires while its backups download starts the rebuild again.

The lease period is 1 s, and each download of the shard takes seconds. East is cut off while the shard is empty, until its lease
has expired. The leader takes writes and stores a commit every second. Expected: one rebuild per copy.
--control raises the lease period to 12 h before the link heals.
"""
import base64
import os
import sys
import time

from common import call_api, send_request, wait_until
from faults import count_log_lines, get_health, run_fault_scenario

IS_CONTROL = "--control" in sys.argv
TIMEOUT_SECONDS = 240
MAX_REBUILD_COUNT = 3


def rebuild_follower(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")

    def write_and_flush(random_bytes):
        call_api(home, "POST", "/parcels/_doc", {"data": base64.b64encode(os.urandom(random_bytes)).decode()})
        call_api(home, "POST", "/parcels/_flush")

    def count_leases():
        return sum(copy.get("retention_leases", 0) for copy in call_api(home, "GET", "/parcels/_checkpoints")["copies"])

    def is_fresh():
        return send_request(east, "GET", "/parcels/_count?max_staleness=2s", timeout=3)[0] == 200

    call_api(home, "PUT", "/parcels", {"settings": {"index.retention_lease.period": "1s"}, "mappings": {"dynamic": False}})
    wait_until(lambda: is_fresh() and get_health(east) == "green" and count_leases(), 60, "east follows the index")
    cluster.run_command("partition", "home", "east")
    cluster.run_command("link", "east-store", "east", "--bandwidth", "4mbit")
    write_and_flush(2_000_000)
    wait_until(lambda: not count_leases(), 90, "the lease expires")
    if IS_CONTROL:
        send_request(home, "PUT", "/parcels/_settings", {"index.retention_lease.period": "12h"})
    earlier_count = count_log_lines(cluster, "rebuild of shard [parcels]", "east")
    cluster.run_command("heal")
    start, rebuild_count = time.monotonic(), 0
    while time.monotonic() - start < TIMEOUT_SECONDS and rebuild_count <= MAX_REBUILD_COUNT:
        write_and_flush(10)
        time.sleep(1)
        has_caught_up = is_fresh()
        rebuild_count = count_log_lines(cluster, "rebuild of shard [parcels]", "east") - earlier_count
        # A failed attempt is repeated for another reason than the lease.
        rebuild_count -= count_log_lines(cluster, "rebuild_failure of shard [parcels]", "east")
        if has_caught_up and 0 < rebuild_count <= MAX_REBUILD_COUNT:
            return False, f"east was fresh after {time.monotonic() - start:.0f} s and {rebuild_count} rebuilds of its three copies"
    return True, f"east is stale after {time.monotonic() - start:.0f} s and {rebuild_count} rebuilds of its three copies"


run_fault_scenario(rebuild_follower, 2, 3)
