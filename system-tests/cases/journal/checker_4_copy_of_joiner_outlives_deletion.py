"""An event that is deleted while a joining cluster's copy of it is being imported survives.

Promise: a delete that finds one of an event's copies deletes the event (tail-recovery.md).
Steps: home and a rebuilt west each store one event. West joins the group over slow links, which delay the removal of the duplicate.
Once home shows both copies, delete the one in home's generation.
Expected: 404 for a removed copy, or 200 and no event. Actual: 200, and west's copy stays.
--control waits for the merge, and deletes the remaining copy.
"""
from _journal import IS_CONTROL, follow_leader, list_ids, rebuild_region

from common import STREAM_TEMPLATE, call_api, is_reconciled, send_request, wait_until, write_events
from faults import run_fault_scenario


def find_index(port):
    return call_api(port, "GET", "/ev-a/_search?max_staleness=0")["hits"]["hits"][0]["_index"]


def wait_for_merge(port):
    wait_until(lambda: is_reconciled(port) and list_ids(port, "ev-a")[0] == 200, 70, "home has merged west's generation")


def check_deletion(cluster):
    home, west = cluster.get_port("home"), cluster.get_port("west")
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    write_events(home, "ev-a", [0], use_ids=True)
    index = find_index(home)
    settings = rebuild_region(cluster, "west")
    call_api(west, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    write_events(west, "ev-a", [0], use_ids=True)
    for region in ("east", "west"):
        cluster.run_command("link", "home", region, "--round-trip", "800ms")
    follow_leader(west, settings, has_group=True)
    wait_until(lambda: len(list_ids(home, "ev-a", "")[1]) == 2, 90, "home shows both copies")
    if IS_CONTROL:
        wait_for_merge(home)
        index = find_index(home)
    status = send_request(home, "DELETE", f"/{index}/_doc/c0", timeout=70)[0]
    wait_for_merge(home)
    copy_count = len(list_ids(home, "ev-a", "max_staleness=0")[1])
    return (status, copy_count) not in ((200, 0), (404, 1)), f"the delete got {status}, and the stream has {copy_count} copies"


run_fault_scenario(check_deletion, 3, 1)
