"""A leader whose data nodes are dead keeps its lease, because its dedicated controllers run. No region takes writes.

Promise: another region takes writes within a minute.
Steps: three regions of two nodes. Make home's controller a dedicated one, write, and kill home's data node.
Expected: a follower acknowledges an event within 60 s, and every region has every acknowledged event once the node is back.
--control starts the node again at once. No region may then be promoted.
"""
import pathlib
import sys

from _takeover import TAKEOVER_LIMIT_SECONDS, get_epoch, measure_takeover

from common import Cluster, is_reconciled, wait_until
from faults import Load, create_streams, observe_load, run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def check_takeover(cluster: Cluster) -> tuple[bool, str]:
    home, east = cluster.get_port("home-0"), cluster.get_port("east")
    cluster.run_command("kill", "home-0")
    with pathlib.Path(cluster.directory, "home-0", "node.yaml").open("a") as config:
        config.write("holds_data: false\n")
    cluster.run_command("start", "home-0")
    wait_until(lambda: is_reconciled(home), 90, "home takes writes with a dedicated controller")
    load = Load(create_streams(cluster, 6), [home, east], [], timeout=3)
    if not observe_load(load, 3, "baseline")["complete"]:
        raise RuntimeError("no bulk was acknowledged before the fault")
    cluster.run_command("kill", "home-1")
    if IS_CONTROL:
        cluster.run_command("start", "home-1")
    waited_seconds, epoch = measure_takeover(load), get_epoch(east)
    if not IS_CONTROL:
        cluster.run_command("start", "home-1")
    if not load.verify_history(cluster, 90):
        return True, "a region lacks an acknowledged event, or holds a refused one"
    if waited_seconds is None:
        return True, f"no event was acknowledged within {TAKEOVER_LIMIT_SECONDS} s, and the epoch is {epoch}"
    return IS_CONTROL and epoch != 1, f"the first event was acknowledged after {waited_seconds} s, in epoch {epoch}"


run_fault_scenario(check_takeover, 3, 2)
