#!/usr/bin/env python3
"""Promise: a cluster keeps the latest commit of every shard in its store, and a sole voter is salvaged from it.

Steps: write 500 events, flush the index and back up the disk. Delete the index, and restore the backup as the runbook says.
Wait up to 75 s for an upload, which is longer than the delay of an idle shard. Corrupt the segment, and restart the node.
Expected: the shard is salvaged with 500 events.
Actual: health was green and `_checkpoints` showed a `stored_checkpoint`, but the store has no object. The shard is quarantined.
--control restores the backup without the deletion. --flush writes and flushes one more event instead of deleting the index,
whose commit must stay in the store. --compact compacts the shard before the backup.
"""
import glob
import os
import signal
import sys

from _operations import IS_CONTROL, get_bucket_directory, get_count, list_files, run_case, store_events, wait_for_green

from common import call_api, is_writable, log_message, send_request, wait_until
from restores import take_over_store

EVENT_COUNT = 500


def run_steps(deployment):
    cluster = deployment.start_local_cluster(1, 1)
    port, bucket = cluster.get_port("home"), get_bucket_directory(cluster)

    def list_shard_objects():
        return {path for path in list_files(bucket) if path.count("/") == 2}

    store_events(port, "orders", range(EVENT_COUNT))
    if "--compact" in sys.argv:
        call_api(port, "PUT", "/orders/_doc/deleted", {"message": "deleted"})
        call_api(port, "DELETE", "/orders/_doc/deleted")
        call_api(port, "POST", "/orders/_forcemerge")
    call_api(port, "POST", "/orders/_flush")
    wait_until(lambda: len(list_shard_objects()) > 1, 20, "the store holds a chunk and a manifest")
    cluster.run_command("pause", "home-0")
    cluster.save_data("home")
    cluster.run_command("resume", "home-0")
    objects_at_backup = list_shard_objects()
    if not IS_CONTROL:
        if "--flush" in sys.argv:
            store_events(port, "orders", [EVENT_COUNT])
            call_api(port, "POST", "/orders/_flush")
        else:
            call_api(port, "DELETE", "/orders?purge=true")
        wait_until(lambda: objects_at_backup - list_shard_objects(), 20, "garbage collection deletes the commit of the backup")

    cluster.run_command("kill", "home-0")
    objects_at_restore = list_shard_objects()
    cluster.restore_data("home")
    cluster.run_command("start", "home-0")
    call_api(port, "POST", "/_failover/mark_restored")
    take_over_store(port)
    wait_until(lambda: is_writable(port), 40, "the restored cluster takes writes")
    call_api(port, "POST", "/_failover/accept_loss")
    wait_until(lambda: get_count(port, "orders") == EVENT_COUNT, 20, "the restored cluster serves the index")
    if not IS_CONTROL:
        wait_until(lambda: list_shard_objects() - objects_at_restore, 75)
    wait_for_green(port)
    log_message("green with", len(list_shard_objects()), "objects:", call_api(port, "GET", "/orders/_checkpoints"))
    if objects_at_restore - list_shard_objects():
        return True, "the restored cluster has deleted objects, although it took no write"

    # A clean shutdown trims the write-ahead log, which would otherwise still hold the events.
    pid = cluster.list_nodes("home")[0]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{pid}/exe"), 30, "home-0 exits")
    segment_paths = glob.glob(cluster.list_nodes("home")[0]["data_dir"] + "/shards/*/*.segment")
    if not segment_paths:
        raise RuntimeError("the index orders has no segment file")
    for path in segment_paths:
        os.truncate(path, os.path.getsize(path) // 2)
    cluster.run_command("start", "home-0")
    wait_until(lambda: send_request(port, "POST", "/orders/_repair")[0] == 200, 30, "the node accepts _repair")
    if wait_until(lambda: get_count(port, "orders") == EVENT_COUNT, 15):
        return False, f"the shard was salvaged with {EVENT_COUNT} events"
    log_message(call_api(port, "GET", "/_cluster/health").get("problems"))
    call_api(port, "POST", "/orders/_repair?accept_data_loss=true")
    wait_until(lambda: get_count(port, "orders") is not None, 20)
    return True, f"the shard was not salvaged, and has {get_count(port, 'orders')} of {EVENT_COUNT} events after accept_data_loss"


run_case(run_steps)
