"""history-4: retention deletes a generation whose isolated voter still acknowledges events.

The stream has one copy per shard and keeps a generation for 10 s after its rollover. The voter's node is isolated, and
the stream is rolled over. --control isolates no node.
"""
import sys
import time

from common import call_api, count_documents, log_message, wait_until, write_events
from faults import (
    count_primaries,
    create_streams,
    list_backing_indices,
    list_node_names,
    run_fault_scenario,
)

IS_CONTROL = "--control" in sys.argv
PHASES = {"hot": {"actions": {"rollover": {"max_age": "1h"}}}, "delete": {"min_age": "10s", "actions": {"delete": {}}}}


def isolate_voter(cluster):
    [stream] = create_streams(cluster, 1, PHASES, {"number_of_replicas": 0})
    [voter] = count_primaries(cluster.get_port("home"))
    voter_port = cluster.get_port(voter)
    other_port = cluster.get_port(next(name for name in list_node_names(cluster) if name != voter))
    write_events(voter_port, stream, [0])
    [first_generation] = list_backing_indices(other_port, stream)
    if not IS_CONTROL:
        cluster.run_command("partition", voter, "home")
        time.sleep(6)
    call_api(other_port, "POST", f"/{stream}/_rollover")
    wait_until(lambda: first_generation not in list_backing_indices(other_port, stream), 60, "retention has deleted a generation")
    acknowledged = write_events(voter_port, stream, range(1, 11), timeout=5)
    cluster.run_command("heal")
    wait_until(lambda: count_documents(voter_port, stream, "max_staleness=0")[0] == 200, 40, "a fresh count succeeds")
    count = count_documents(voter_port, stream, "max_staleness=0")[1]
    log_message(list_backing_indices(other_port, stream))
    return count < len(acknowledged), f"{len(acknowledged)} events got 201 after the deletion, and the stream holds {count}"


run_fault_scenario(isolate_voter, 1, 3)
