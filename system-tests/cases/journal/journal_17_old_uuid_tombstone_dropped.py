"""A deleted index returns under a -recovered- name once its name has been deleted 64 more times.

Promise: A deleted index does not return, unless a later leader wrote in it.
Steps: three regions without a group. While east is down, home creates "jobs", and west mirrors it. While west is down, east is
promoted, creates its own "jobs" with two shards, and adopts home's as jobs-recovered-*. While both are down, west is promoted,
deletes "jobs", and creates and deletes that name 64 more times. Home and east return.
Expected: no index holds the deleted document. Actual: jobs-recovered-* holds it in every region.
--control creates and deletes the name only 10 more times.
"""
from _journal import IS_CONTROL, list_ids, promote_region, remove_group

from common import call_api, count_documents, wait_until
from faults import run_fault_scenario


def check_tombstones(cluster):
    home, east, west = ports = remove_group(cluster)
    cluster.run_command("kill", "east-0")
    call_api(home, "PUT", "/jobs/_doc/deleted", {"serial": 1})
    wait_until(lambda: count_documents(west, "jobs")[1] == 1, 30, "west follows")
    cluster.run_command("kill", "west-0")
    cluster.run_command("kill", "home-0")
    cluster.run_command("start", "east-0")
    promote_region(east)
    call_api(east, "PUT", "/jobs", {"settings": {"index.number_of_shards": 2}})
    cluster.run_command("start", "home-0")
    wait_until(lambda: count_documents(east, "jobs-recovered-*")[1] == 1, 50, "east adopts home's index")
    cluster.run_command("kill", "home-0")
    cluster.run_command("kill", "east-0")
    cluster.run_command("start", "west-0")
    promote_region(west)
    call_api(west, "DELETE", "/jobs")
    for _ in range(10 if IS_CONTROL else 64):
        call_api(west, "PUT", "/jobs")
        call_api(west, "DELETE", "/jobs")
    cluster.run_command("start", "home-0")
    cluster.run_command("start", "east-0")
    wait_until(lambda: all(list_ids(port, "jobs*")[0] == 200 for port in ports), 60, "complete reads")
    wait_until(lambda: all(list_ids(port, "jobs*")[:2] == (200, []) for port in ports), 15)
    hits = [[hit["_index"] for hit in call_api(port, "GET", "/jobs*/_search?max_staleness=5s")["hits"]["hits"]] for port in ports]
    return any(hits), f"indices that hold the deleted document in home, east and west: {hits}"


run_fault_scenario(check_tombstones, 3, 1)
