"""history-8: duplicate removal takes an earlier deletion for the later one, and deletes the event that followed it.

One node loses its link to the Raft leader, so it misses the incarnation that the elections of its shards begin. Events are
deleted in the first generation and then created again in the second. Every region has them before home is lost.
--control restores the link before the events are created again.

This case depends on timing.
"""
import json
import sys
import threading
import time

from common import (
    call_api,
    count_documents,
    is_reconciled,
    is_writable,
    log_message,
    send_request,
    wait_until,
)
from faults import (
    EVENT_TEMPLATE,
    create_streams,
    get_health,
    get_raft_leader,
    list_backing_indices,
    list_node_names,
    run_fault_scenario,
)

IS_CONTROL = "--control" in sys.argv
EVENT_IDS = [f"scan-{number}" for number in range(200)]


def send_items(port, target, action, event_ids, source=None):
    """Returns the successful items by id."""
    body = "".join(json.dumps({action: {"_id": event_id}}) + "\n" + (json.dumps(source) + "\n" if source else "")
                   for event_id in event_ids)
    items = [item[action] for item in send_request(port, "POST", f"/{target}/_bulk?timeout=300ms", body)[1].get("items", [])]
    return {item["_id"]: item for item in items if item["status"] in (200, 201)}


def list_fresh_ids(port, stream):
    wait_until(lambda: count_documents(port, stream, "max_staleness=0")[0] == 200, 60, "a fresh count succeeds")
    return {hit["_id"] for hit in call_api(port, "GET", f"/{stream}/_search?size=1000&max_staleness=0")["hits"]["hits"]}


def correct_events(cluster):
    [stream] = create_streams(cluster, 1, settings={"number_of_shards": 3, "number_of_replicas": 0})
    raft_leader = get_raft_leader(cluster)
    stale_node, other_node = (name for name in list_node_names(cluster) if name != raft_leader)
    stale_port, port, *follower_ports = map(cluster.get_port, (stale_node, other_node, "east", "west"))
    wait_until(lambda: len(send_items(port, stream, "create", EVENT_IDS, {"@timestamp": 1799020800000})) == 0
               and count_documents(port, stream, "max_staleness=0")[1] == len(EVENT_IDS), 30, "the events are stored")
    # Another shard count puts an id on different nodes in the two generations.
    call_api(port, "PUT", "/_index_template/ev", {**EVENT_TEMPLATE, "template": {
        **EVENT_TEMPLATE["template"], "settings": {"number_of_shards": 12, "number_of_replicas": 0}}})
    call_api(port, "POST", f"/{stream}/_rollover")
    first_generation = list_backing_indices(port, stream)[0]
    call_api(port, "PUT", "/replicated", {"settings": {"number_of_shards": 3}})

    def read_incarnations():
        return {item["_primary_term"] for item in send_items(port, "replicated", "index", EVENT_IDS, {"a": 1}).values()}

    wait_until(lambda: get_health(port) == "green" and read_incarnations(), 30, "home is green")
    time.sleep(3)
    old_incarnations = read_incarnations()
    # The node acknowledges writes until its catalog lease ends, 4 s after the cut. Its shards elect after 2 s.
    partition = threading.Thread(target=cluster.run_command, args=("partition", raft_leader, stale_node))
    partition.start()
    deadline = time.monotonic() + 30
    while not read_incarnations() - old_incarnations:
        if time.monotonic() > deadline:
            raise RuntimeError("no election began an incarnation within 30 s")
    deleted = send_items(port, first_generation, "delete", EVENT_IDS)
    if IS_CONTROL:
        partition.join()
        cluster.run_command("heal")
        wait_until(lambda: get_health(port) == "green" and len(list_backing_indices(stale_port, stream)) > 2, 30, "home is green")
    created = send_items(stale_port, stream, "create", deleted, {"@timestamp": 1799020860000})
    partition.join()
    inverted_count = sum(item["_primary_term"] < deleted[event_id]["_primary_term"] for event_id, item in created.items())
    log_message(f"{inverted_count} of {len(created)} creates have an older _primary_term than the delete before them")
    cluster.run_command("heal")
    for follower_port in follower_ports:
        if not list_fresh_ids(follower_port, stream) >= set(created):
            raise RuntimeError("a follower lacks an event before the failover")
    cluster.run_command("kill", "home")
    wait_until(lambda: any(map(is_writable, follower_ports)), 70, "a follower is writable")
    leader_port = next(filter(is_writable, follower_ports))
    call_api(leader_port, "POST", "/_failover/accept_loss")
    wait_until(lambda: is_reconciled(leader_port) or not set(created) <= list_fresh_ids(leader_port, stream), 15)
    time.sleep(3)
    lost = set(created) - list_fresh_ids(leader_port, stream)
    log_message("conflict entries", count_documents(leader_port, "convoy-conflicts")[:2])
    return bool(lost), f"{len(lost)} of {len(created)} acknowledged events, which every region held, are gone"


run_fault_scenario(correct_events, 3, 3)
