#!/usr/bin/env python3
"""A version that a join logged counts as the new leader's own, so conditions and creates do not wait for the former leader.

Promises: at most one conditional write succeeds over each version; a 409 means that the document is stored.
Steps: two documents reach west but not east. Home, now cut off, replaces one conditionally and deletes the other. East is
elected under a write load, and joins west's tail. It gets a conditional write and a create for those documents. Heal.
Expected: both wait for home's tail. Actual: 200 and 409; the merge displaces home's write, and leaves the created id absent.
--control lets the two documents reach east too, so that no join logs them.
"""
import threading

from _merge import IS_CONTROL, heal_and_merge, read_complete_hits, require_condition, run_case

from common import call_api, is_writable, log_message, send_request, wait_until


def write_until(stop_event, port):
    while not stop_event.wait(0.02):
        send_request(port, "PUT", "/seats/_doc/other?timeout=1s", {"owner": "load"}, timeout=1)


def replace_owner(port, owner):
    """Returns the owner that was read, and the status of the write that is conditional on that read."""
    current = call_api(port, "GET", "/seats/_doc/1")
    path = f"/seats/_doc/1?if_seq_no={current['_seq_no']}&if_primary_term={current['_primary_term']}&timeout=2s"
    log_message("read", current)
    return current["_source"]["owner"], send_request(port, "PUT", path, {"owner": owner})[0]


def run_scenario(cluster, home, east, west):
    def wait_for_documents(port):
        wait_until(lambda: send_request(port, "GET", "/seats/_doc/2", timeout=2)[0] == 200, 40, f"port {port} has document 2")

    call_api(home, "PUT", "/seats", {"settings": {"number_of_shards": 1}})
    call_api(home, "PUT", "/seats/_doc/other", {"owner": "load"})
    for port in (east, west):
        wait_until(lambda port=port: send_request(port, "GET", "/seats/_doc/other")[0] == 200, 30, "the index is followed")
    if not IS_CONTROL:
        cluster.run_command("partition", "home", "east")
    for document_id in (1, 2):
        call_api(home, "PUT", f"/seats/_doc/{document_id}", {"owner": "nobody"})
    wait_for_documents(west)
    if IS_CONTROL:
        wait_for_documents(east)
        cluster.run_command("partition", "home", "east")
    cluster.run_command("partition", "home", "west")
    first = replace_owner(home, "first")
    call_api(home, "DELETE", "/seats/_doc/2")
    stop_event = threading.Event()
    for _ in range(8):
        threading.Thread(target=write_until, args=(stop_event, east), daemon=True).start()
    wait_until(lambda: is_writable(east) or is_writable(west), 70, "east or west is writable")
    require_condition(is_writable(east), "east is elected")
    wait_for_documents(east)
    stop_event.set()
    log_message("unproven epochs", call_api(east, "GET", "/_failover")["unproven_epochs"])
    second = replace_owner(east, "second")
    create_status = send_request(east, "PUT", "/seats/_create/2?timeout=2s", {"owner": "created"})[0]
    heal_and_merge(cluster, east)
    owners = {hit["_id"]: hit["_source"]["owner"] for hit in read_complete_hits(east, "seats")}
    is_violated = first == second == ("nobody", 200) or (create_status == 409 and "2" not in owners)
    return is_violated, f"conditional writes (owner read, status): {first}, {second}; create: {create_status}; stored: {owners}"


run_case(run_scenario)
