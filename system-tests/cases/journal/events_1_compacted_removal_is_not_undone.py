"""After two restores, a compacted removal deletes an event's only remaining copy.

Promise: A retried create is stored once, and after a restore the members return every write that they hold.
Steps: those of journal_1_two_restores_lose_retried_event.py. Before the restores, _forcemerge erases the removed copy in every region.
East then merges the removal from west before home returns.
Expected: the event is stored once, because home's backup holds it. Actual: no region has it.
--control leaves out the compaction.
"""
import time

from _journal import IS_CONTROL, list_ids, mark_restored, promote_region, remove_group, save_snapshot

from common import STREAM_TEMPLATE, call_api, count_documents, is_writable, send_request, wait_until, write_events
from faults import list_backing_indices, run_fault_scenario


def count_unerased(port):
    return sum(shard["documents"] for shard in call_api(port, "GET", "/ev-a/_erasure")["shards"])


def check_two_restores(cluster):
    home, east, west = ports = remove_group(cluster)
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    write_events(home, "ev-a", [0], use_ids=True)
    wait_until(lambda: all(count_documents(port, "ev-a")[1] == 1 for port in ports), 30, "the followers have the stream")
    cluster.run_command("partition", "home", "east")
    cluster.run_command("partition", "home", "west")
    first_attempt = write_events(home, "ev-a", [1], use_ids=True)
    save_snapshot(cluster, "home")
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
    cluster.run_command("start", "east-0")
    mark_restored(east)
    wait_until(lambda: set(call_api(east, "GET", "/_failover")["unreconciled_shards"]) - {"east"} == {"home"}, 60, "east has west's tail")
    cluster.run_command("start", "home-0")
    mark_restored(home)
    send_request(west, "POST", "/ev-a/_ccr/resume_follow")
    wait_until(lambda: any(map(is_writable, ports)), 60, "a leader")
    leader = next(filter(is_writable, ports))
    time.sleep(8)
    wait_until(lambda: not call_api(leader, "GET", "/_failover")["unreconciled_shards"], 30, "every tail is merged")
    call_api(leader, "POST", "/_failover/accept_loss")
    wait_until(lambda: all(list_ids(port, "ev-a")[0] == 200 for port in ports), 40, "complete reads")
    ids = [list_ids(port, "ev-a")[1] for port in ports]
    return ids != [["c0", "c1"]] * 3, (
        f"ids in home, east and west: {ids}, expected c0 and c1; conflict entries {count_documents(leader, 'convoy-conflicts*')[1]}")


run_fault_scenario(check_two_restores, 3, 1)
