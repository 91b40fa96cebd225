#!/usr/bin/env python3
"""Promise: garbage collection deletes no object of a current commit.

Steps: snapshot the disk of a running one-node cluster. Create an index with 200 events and flush it. Start a second node
on other ports from a copy of the snapshot, with the same `object_store`, as in a restore drill.
Expected: the objects of the original's current commit stay.
Actual: the copy deletes them within seconds, and the original stays green.
--control starts the second node on an empty disk.
"""
from _operations import IS_CONTROL, copy_directory, get_bucket_directory, get_store_config, list_files, run_case, store_events

from common import call_api, wait_until


def run_steps(deployment):
    cluster = deployment.start_local_cluster(1, 1)
    port, bucket = cluster.get_port("home"), get_bucket_directory(cluster)
    drill = deployment.create_node("home-0", object_store=get_store_config(cluster))
    store_events(port, "before", range(10))
    if not IS_CONTROL:
        cluster.run_command("pause", "home-0")
        copy_directory(cluster.list_nodes()[0]["data_dir"], drill.data_directory)
        cluster.run_command("resume", "home-0")
    store_events(port, "after", range(200))
    call_api(port, "POST", "/after/_flush")
    index_uuid = call_api(port, "GET", "/_cat/indices/after?format=json")[0]["uuid"]

    def list_objects():
        return {path for path in list_files(bucket) if index_uuid in path}

    wait_until(lambda: len(list_objects()) >= 2, 20, "the commit of the index after is stored")
    objects = list_objects()
    drill.start()
    wait_until(lambda: drill.has_joined() or not drill.is_running(), 30)
    wait_until(lambda: not list_objects(), 15)
    drill.stop()
    call_api(port, "POST", "/after/_flush")
    missing_count = len(objects - list_objects())
    return missing_count > 0, (f"{missing_count} of {len(objects)} objects of the original's current commit were deleted; after another "
                               f"_flush it has {len(list_objects())}, and its health is {call_api(port, 'GET', '/_cluster/health')['status']}")


run_case(run_steps)
