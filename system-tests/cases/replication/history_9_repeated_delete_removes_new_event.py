"""history-9: a delete in one generation removes a different event of that id in another generation of the tail.

The cut-off leader deletes an event, and stores a new one with the same id and another @timestamp in the next generation. The new
leader still has the first event, and a client deletes it there too. --control leaves that second delete out.
"""
import sys

from common import (
    call_api,
    count_documents,
    is_reconciled,
    is_writable,
    log_message,
    wait_until,
)
from faults import create_streams, run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def repeat_delete(cluster):
    [stream] = create_streams(cluster, 1)
    home_port, *follower_ports = map(cluster.get_port, ("home", "east", "west"))
    generation = call_api(home_port, "PUT", f"/{stream}/_create/scan-1", {"@timestamp": 1799020800000, "note": "first"})["_index"]
    call_api(home_port, "POST", f"/{stream}/_rollover")
    wait_until(lambda: all(count_documents(port, stream, "max_staleness=0")[:2] == (200, 1) for port in follower_ports),
               40, "the followers hold the event")
    cluster.run_command("partition", "home", "east")
    cluster.run_command("partition", "home", "west")
    call_api(home_port, "DELETE", f"/{generation}/_doc/scan-1")
    call_api(home_port, "PUT", f"/{stream}/_create/scan-1", {"@timestamp": 1799020860000, "note": "second"})
    wait_until(lambda: any(map(is_writable, follower_ports)), 70, "a follower is writable")
    leader_port = next(filter(is_writable, follower_ports))
    if not IS_CONTROL:
        call_api(leader_port, "DELETE", f"/{generation}/_doc/scan-1")
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(leader_port) and count_documents(leader_port, stream, "max_staleness=0")[0] == 200,
               80, "the leader has merged every tail")
    notes = [hit["_source"]["note"] for hit in call_api(leader_port, "GET", f"/{stream}/_search?max_staleness=0")["hits"]["hits"]]
    log_message("conflict entries", count_documents(leader_port, "convoy-conflicts")[:2])
    return notes != ["second"], f"the stream holds {notes}"


run_fault_scenario(repeat_delete, 3, 1)
