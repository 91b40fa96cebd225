#!/usr/bin/env python3
"""Promise: garbage collection deletes no object of a current commit.

Steps: snapshot the disk of a running one-node cluster. Create another index, write to both and flush them. Start a second node
on other ports from a copy of the snapshot, with the same `object_store`, as in a restore drill. Let it flush and delete the older index.
Expected: the objects of the original's current commits stay.
Actual: the copy deletes them within seconds, and the original stays green.
--control starts the second node on an empty disk.
"""
from _operations import IS_CONTROL, get_bucket_directory, get_store_config, list_files, run_case, store_events

from common import call_api, is_writable, send_request, restore_snapshot, wait_until


def run_steps(deployment):
    cluster = deployment.start_local_cluster(1, 1)
    port, bucket = cluster.get_port("home"), get_bucket_directory(cluster)
    drill = deployment.create_node("home-0", object_store=get_store_config(cluster))
    store_events(port, "before", range(10))
    if not IS_CONTROL:
        cluster.run_command("pause", "home-0")
        restore_snapshot(cluster.list_nodes()[0]["data_dir"], drill.data_directory)
        cluster.run_command("resume", "home-0")
    store_events(port, "after", range(200))
    store_events(port, "before", range(10, 20))
    call_api(port, "POST", "/after,before/_flush")
    index_uuids = [index["uuid"] for index in call_api(port, "GET", "/_cat/indices/after,before?format=json")]

    def list_objects():
        return {path for path in list_files(bucket) if any(uuid in path for uuid in index_uuids)}

    wait_until(lambda: len(list_objects()) >= 4, 20, "the commits of both indices are stored")
    objects = list_objects()
    drill.start()
    wait_until(lambda: drill.has_joined() or not drill.is_running(), 30)
    wait_until(lambda: is_writable(drill.port), 30, "the second node takes writes")
    send_request(drill.port, "POST", "/before/_flush")
    send_request(drill.port, "DELETE", "/before?purge=true")
    wait_until(lambda: objects - list_objects(), 25)
    drill.stop()
    call_api(port, "POST", "/after/_flush")
    missing_count = len(objects - list_objects())
    return missing_count > 0, (f"{missing_count} of {len(objects)} objects of the original's current commits were deleted; after another "
                               f"_flush it has {len(list_objects())}, and its health is {call_api(port, 'GET', '/_cluster/health')['status']}")


run_case(run_steps)
