"""A node that misses the deletion of an unfollowed index keeps its copy once the index is followed again.

Promise: An acknowledged write that no user deleted survives, and a follower shows a prefix of its leader's history.
Steps: east-1 is east's only data node. East unfollows an index and overwrites a document in its copy. While east-1 is paused, a user
deletes east's index, and east follows home's again. East-1 resumes. The same follows with another index and a restart of east-1.
Home then restarts.
Expected: both regions have home's documents. Actual: the deleted copy's version replaces home's.
--control keeps east-1 running.
"""
import pathlib
from typing import Optional

from _local_indices import IS_CONTROL, list_sources, put_documents, wait_for_count

from common import Cluster, call_api, is_reconciled, send_request, wait_until
from faults import run_fault_scenario


def find_markers(port: int, index: str) -> Optional[list[str]]:
    try:
        return sorted(source["marker"] for source in list_sources(port, index))
    except RuntimeError:
        return None


def follow_index_again(cluster: Cluster, index: str, fault: str, recovery: str) -> list[str]:
    """Returns the markers that home has acknowledged."""
    home, east = cluster.get_port("home"), cluster.get_port("east")
    markers = put_documents(home, index, range(3), "home")
    wait_for_count(east, index, 3)
    call_api(east, "POST", f"/{index}/_ccr/unfollow")
    put_documents(east, index, [0], "east")
    if not IS_CONTROL:
        cluster.run_command(fault, "east-1")
    # This change answers the request for a state that a paused node has already sent.
    call_api(east, "PUT", "/_cluster/settings", {"persistent": {"cluster.routing.allocation.node_left.delayed_timeout": f"{len(index)}m"}})
    call_api(east, "DELETE", f"/{index}")
    wait_until(lambda: send_request(east, "GET", f"/{index}/_settings")[0] == 200, 60, f"east follows {index} again")
    if not IS_CONTROL:
        cluster.run_command(recovery, "east-1")
    wait_until(lambda: find_markers(east, index), 60, f"east serves {index}")
    return sorted(markers)


def check_copies(cluster: Cluster) -> tuple[bool, str]:
    cluster.run_command("kill", "east-0")
    with pathlib.Path(cluster.directory, "east-0", "node.yaml").open("a") as config:
        config.write("holds_data: false\n")
    cluster.run_command("start", "east-0")
    expected = {"paused": follow_index_again(cluster, "paused", "pause", "resume"),
                "restarted": follow_index_again(cluster, "restarted", "kill", "start")}
    # After a boot, the leader merges every write that only a follower holds.
    cluster.run_command("kill", "home-0")
    cluster.run_command("start", "home-0")
    wait_until(lambda: is_reconciled(cluster.get_port("home")), 90, "home has merged every tail")

    def list_differences() -> list[str]:
        return [f"{region} has {markers} in {index}" for index in expected for region in ("home", "east")
                if (markers := find_markers(cluster.get_port(region), index)) != expected[index]]

    wait_until(lambda: not list_differences(), 20)
    differences = list_differences()
    return bool(differences), "; ".join(differences) or "both regions have home's documents"


run_fault_scenario(check_copies, 2, 2)
