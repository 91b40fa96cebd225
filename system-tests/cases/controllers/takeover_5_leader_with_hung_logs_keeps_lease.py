"""A leader whose write-ahead logs hang keeps its lease, so no region takes writes.

Promise: another region takes writes within a minute.
Steps: three regions of three nodes. Every fsync of a log hangs in home, whose controllers keep working. East's logs hang too, so only west can write.
Expected: west acknowledges an event within 60 s, and every region has every acknowledged event once the disks work again.
--control lets the logs of all regions hang. No region may then be promoted.
"""
import sys
import time

from _takeover import TAKEOVER_LIMIT_SECONDS, get_epoch, measure_takeover

from common import Cluster
from faults import FSYNC_HANG, Load, create_streams, list_node_names, observe_load, run_fault_scenario, set_fsync_delay

IS_CONTROL = "--control" in sys.argv


def set_log_delay(cluster: Cluster, regions: list[str], delay_ms: int) -> None:
    for region in regions:
        for node_name in list_node_names(cluster, region):
            set_fsync_delay(cluster, node_name, delay_ms, "/wal/")


def check_takeover(cluster: Cluster) -> tuple[bool, str]:
    west = cluster.get_port("west")
    load = Load(create_streams(cluster, 6), [cluster.get_port("home"), west], [], timeout=3)
    if not observe_load(load, 3, "baseline")["complete"]:
        raise RuntimeError("no bulk was acknowledged before the fault")
    followers = ["east", "west"] if IS_CONTROL else ["east"]
    # A log counts as hung only while it has records to write.
    set_log_delay(cluster, followers, FSYNC_HANG)
    time.sleep(1)
    set_log_delay(cluster, ["home"], FSYNC_HANG)
    waited_seconds, epoch = measure_takeover(load), get_epoch(west)
    set_log_delay(cluster, ["home", *followers], 0)
    if not load.verify_history(cluster, 90):
        return True, "a region lacks an acknowledged event, or holds a refused one"
    if waited_seconds is None:
        return not IS_CONTROL or epoch != 1, f"no event was acknowledged within {TAKEOVER_LIMIT_SECONDS} s, and the epoch is {epoch}"
    return IS_CONTROL, f"the first event was acknowledged after {waited_seconds} s, in epoch {epoch}"


run_fault_scenario(check_takeover, 3, 3, "fsync")
