"""After two restores, reads are complete without an event whose removed copy was compacted and whose remaining copy is lost.

Promise: A read that lacks an acknowledged write is `incomplete`, until an operator has accepted that loss.
Steps: those of events_1_compacted_removal_is_not_undone.py, but home's backup precedes the event, so no disk has its source.
Expected: the reads of the stream are incomplete and health names the index, until accept_loss?unindexed_values=true.
Actual: complete reads without the event.
--control leaves out the compaction, so the event returns.
"""
import time

from _journal import IS_CONTROL, list_ids, mark_restored, promote_region, remove_group, save_snapshot

from common import STREAM_TEMPLATE, Cluster, call_api, count_documents, is_writable, send_request, wait_until, write_events
from faults import list_backing_indices, run_fault_scenario


def count_unerased(port: int) -> int:
    return sum(shard["documents"] for shard in call_api(port, "GET", "/ev-a/_erasure")["shards"])


def check_lost_event(cluster: Cluster) -> tuple[bool, str]:
    home, east, west = ports = remove_group(cluster)
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    write_events(home, "ev-a", [0], use_ids=True)
    wait_until(lambda: all(count_documents(port, "ev-a")[1] == 1 for port in ports), 30, "the followers have the stream")
    cluster.run_command("partition", "home", "east")
    cluster.run_command("partition", "home", "west")
    save_snapshot(cluster, "home")
    first_attempt = write_events(home, "ev-a", [1], use_ids=True)
    promote_region(east)
    first_generation, *_, generation = list_backing_indices(east, "ev-a")
    wait_until(lambda: generation in list_backing_indices(west, "ev-a"), 40, "west follows east")
    call_api(west, "POST", f"/{generation}/_ccr/pause_follow")
    time.sleep(1)
    save_snapshot(cluster, "east")
    if first_attempt + write_events(east, "ev-a", [1], use_ids=True) != [1, 1]:
        raise RuntimeError("both leaders should have acknowledged the event")
    cluster.run_command("heal")
    wait_until(lambda: list_ids(east, "ev-a")[:2] == (200, ["c0", "c1"]), 60, "east removes the duplicate")
    wait_until(lambda: count_documents(west, first_generation)[1] == 1 and count_unerased(west), 30, "west has the removal")
    if not IS_CONTROL:
        call_api(east, "POST", f"/{first_generation}/_forcemerge")
        wait_until(lambda: count_unerased(west) == 0, 60, "west has compacted the removal")
    for name in ("home-0", "east-0"):
        cluster.run_command("kill", name)
        cluster.restore_data(name)
    for name in ("east-0", "home-0"):
        cluster.run_command("start", name)
        mark_restored(cluster.get_port(name))
    send_request(west, "POST", "/ev-a/_ccr/resume_follow")
    wait_until(lambda: is_writable(east), 60, "east leads")

    def is_merged(excluded_clusters: set[str]) -> bool:
        return not set(call_api(east, "GET", "/_failover")["unreconciled_shards"]) - excluded_clusters

    wait_until(lambda: is_merged({"east"}), 60, "east has every tail")
    call_api(east, "POST", "/_failover/accept_loss")
    wait_until(lambda: is_merged(set()), 60, "east has checked its duplicates")

    def is_reported() -> bool:
        return "unindexed_values" in str(send_request(east, "GET", "/_cluster/health")[1])

    wait_until(lambda: is_reported() or list_ids(east, "ev-a")[0] == 200, 40, "a complete read or a report")
    status, ids, _ = list_ids(east, "ev-a")
    if status == 200:
        return ids != ["c0", "c1"], f"a complete read has the ids {ids}"
    call_api(east, "POST", "/_failover/accept_loss?unindexed_values=true")
    wait_until(lambda: list_ids(east, "ev-a")[0] == 200, 40, "complete reads")
    return False, f"a fresh read got {status}, and health reported the loss"


run_fault_scenario(check_lost_event, 3, 1)
