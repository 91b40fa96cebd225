"""A re-created index gets a recovered name if its deleted predecessor is hidden in the leader's index.

Promise: Two plain indices of one name and shard count are merged by id.
Steps: as in simulator-2, but home creates `orders` again after the deletion. It returns once east has adopted west's copy.
Expected: `orders` has east's document and those of home's new index. Actual: home's are in `orders-recovered-...`.
--control lets home report before west.
"""
from _local_indices import IS_CONTROL, list_sources, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import follow_without_group, isolate_region

from common import call_api, wait_until
from faults import run_fault_scenario


def list_markers(port):
    return {source["marker"] for source in list_sources(port, "orders")}


def check_merge(cluster):
    home, east, west = follow_without_group(cluster)
    isolate_region(cluster, "east")
    for index in ("orders", "from-west"):
        put_documents(home, index, [0], "home")
        wait_for_count(west, index, 1)
    cluster.run_command("partition", "home", "west")
    call_api(home, "DELETE", "/orders")
    expected = put_documents(home, "orders", [20, 21], "home")
    put_documents(home, "from-home", [0], "home")
    promote_region(east)
    expected |= put_documents(east, "orders", [10], "east")
    first_reporter, last_reporter = ("home", "west") if IS_CONTROL else ("west", "home")
    cluster.run_command("pause", last_reporter)
    cluster.run_command("heal")
    wait_for_count(east, f"from-{first_reporter}", 1)
    cluster.run_command("resume", last_reporter)
    wait_for_count(east, f"from-{last_reporter}", 1)
    merge_former_leader(cluster, east)
    wait_until(lambda: list_markers(east) == expected, 10)
    actual = list_markers(east)
    return actual != expected, f"orders has {sorted(actual)}"


run_fault_scenario(check_merge, 3, 1)
