"""history-5: after a failover, a create gets 409 for an event whose acknowledged deletion is in the former leader's tail.

A producer takes the 409 for "stored". The merge then applies the deletion, and the stream has no event of that id.
--control lets the deletion reach the followers before home is cut off.
"""
import json
import sys

from common import (
    call_api,
    count_documents,
    is_reconciled,
    is_writable,
    log_message,
    send_request,
    wait_until,
)
from faults import create_streams, run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def create_event(port, stream, note):
    body = '{"create":{"_id":"scan-1"}}\n' + json.dumps({"@timestamp": 1799020800000, "note": note}) + "\n"
    status, response = send_request(port, "POST", f"/{stream}/_bulk?timeout=10s", body)
    return response["items"][0]["create"] if "items" in response else {"status": status}


def correct_event(cluster):
    [stream] = create_streams(cluster, 1)
    home_port, *follower_ports = map(cluster.get_port, ("home", "east", "west"))

    def wait_for_followers(count):
        wait_until(lambda: all(count_documents(port, stream, "max_staleness=0")[:2] == (200, count) for port in follower_ports),
                   40, f"the followers hold {count} events")

    def isolate_home():
        cluster.run_command("partition", "home", "east")
        cluster.run_command("partition", "home", "west")

    generation = create_event(home_port, stream, "wrong")["_index"]
    wait_for_followers(1)
    if not IS_CONTROL:
        isolate_home()
    call_api(home_port, "DELETE", f"/{generation}/_doc/scan-1")
    if IS_CONTROL:
        wait_for_followers(0)
        isolate_home()
    wait_until(lambda: any(map(is_writable, follower_ports)), 70, "a follower is writable")
    leader_port = next(filter(is_writable, follower_ports))
    statuses = [create_event(leader_port, stream, "corrected")["status"]]
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(leader_port), 80, "the leader has merged every tail")
    if statuses[0] not in (201, 409):
        statuses.append(create_event(leader_port, stream, "corrected")["status"])
    wait_until(lambda: count_documents(leader_port, stream, "max_staleness=0")[0] == 200, 40, "a fresh count succeeds")
    hits = call_api(leader_port, "GET", f"/{stream}/_search?max_staleness=0")["hits"]["hits"]
    notes = [hit["_source"]["note"] for hit in hits]
    log_message("conflict entries", count_documents(leader_port, "convoy-conflicts")[:2])
    return notes != ["corrected"], f"the create after the delete got {statuses}, and the stream holds {notes}"


run_fault_scenario(correct_event, 3, 1)
