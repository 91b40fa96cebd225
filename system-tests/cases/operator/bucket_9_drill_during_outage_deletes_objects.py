#!/usr/bin/env python3
"""Promise: garbage collection deletes no object of a current commit.

Steps: snapshot the disk of a one-node cluster, write and flush again, and kill it. Start a second node from the snapshot, with the same
`object_store`, as in a restore drill. Follow the runbook up to `accept_loss`, and delete the index there. Start the original again.
Expected: the objects of the original's current commit stay, and it can delete them itself.
Actual: the drill takes the prefix after 10 s, and deletes them.
--control starts the second node on an empty disk.
"""
from _operations import IS_CONTROL, get_bucket_directory, get_store_config, list_files, run_case, store_events

from common import call_api, is_writable, restore_snapshot, send_request, wait_until
from restores import take_over_store


def run_steps(deployment) -> tuple[bool, str]:
    cluster = deployment.start_local_cluster(1, 1)
    port, bucket = cluster.get_port("home"), get_bucket_directory(cluster)
    drill = deployment.create_node("home-0", object_store=get_store_config(cluster))

    def list_objects() -> set[str]:
        return {path for path in list_files(bucket) if path.count("/") == 2}

    store_events(port, "orders", range(10))
    original_uuid = call_api(port, "GET", "/")["cluster_uuid"]
    if not IS_CONTROL:
        cluster.run_command("pause", "home-0")
        restore_snapshot(cluster.list_nodes()[0]["data_dir"], drill.data_directory)
        cluster.run_command("resume", "home-0")
    store_events(port, "orders", range(10, 20))
    call_api(port, "POST", "/orders/_flush")
    wait_until(lambda: len(list_objects()) > 1, 20, "the store holds a chunk and a manifest")
    cluster.run_command("kill", "home-0")
    objects = list_objects()

    drill.start()
    wait_until(drill.has_joined, 60, "the second node starts")
    if not IS_CONTROL:
        call_api(drill.port, "POST", "/_failover/mark_restored")
        wait_until(lambda: is_writable(drill.port), 40, "the drill takes writes")
        call_api(drill.port, "POST", "/_failover/accept_loss")
        call_api(drill.port, "DELETE", "/orders?purge=true")
    wait_until(lambda: objects - list_objects(), 40)
    if missing_objects := objects - list_objects():
        return True, f"the drill has deleted {len(missing_objects)} of the {len(objects)} objects of the original's commit"

    cluster.run_command("start", "home-0")
    wait_until(lambda: is_writable(port) and send_request(port, "DELETE", "/orders?purge=true")[0] == 200, 60,
               "the original deletes the index")

    def are_objects_deleted() -> bool:
        # A drill that boots before the store has a later position passes for a restart. The original then counts as restored.
        if call_api(port, "GET", "/")["cluster_uuid"] != original_uuid:
            take_over_store(port)
        return not objects & list_objects()

    wait_until(are_objects_deleted, 90)
    remaining_count = len(objects & list_objects())
    return remaining_count > 0, f"the drill has deleted nothing, and {remaining_count} objects remain after the original's deletion"


run_case(run_steps)
