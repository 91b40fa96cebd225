#!/usr/bin/env python3
"""Promise: a cluster that restarts on its intact disk resumes, and is incomplete only if it may lack writes.

Steps: snapshot the disk of a running one-node cluster. Run a second node on other ports from a copy of the snapshot, with
the same `object_store`, for 5 s, and stop it. Restart the original on its own disk.
Expected: the original keeps its cluster_uuid, takes writes and answers `max_staleness` reads.
Actual: it finds the copy's boot in the store, takes a new cluster_uuid, and `max_staleness` reads get 503.
--control starts the second node on an empty disk.
"""
import time

from _operations import IS_CONTROL, get_store_config, run_case, store_events

from common import call_api, count_documents, is_writable, log_message, restore_snapshot, wait_until


def run_steps(deployment):
    cluster = deployment.start_local_cluster(1, 1)
    port = cluster.get_port("home")
    drill = deployment.create_node("home-0", object_store=get_store_config(cluster))
    store_events(port, "orders", range(100))
    original_uuid = call_api(port, "GET", "/")["cluster_uuid"]
    if not IS_CONTROL:
        cluster.run_command("pause", "home-0")
        restore_snapshot(cluster.list_nodes()[0]["data_dir"], drill.data_directory)
        cluster.run_command("resume", "home-0")
    drill.start()
    wait_until(lambda: drill.has_joined() or not drill.is_running(), 30)
    time.sleep(5)
    drill.stop()
    cluster.run_command("kill", "home-0")
    cluster.run_command("start", "home-0")
    time.sleep(5)
    has_resumed = wait_until(lambda: is_writable(port) and count_documents(port, "orders", "max_staleness=5s")[:2] == (200, 100), 25)
    current_uuid = call_api(port, "GET", "/")["cluster_uuid"]
    state = call_api(port, "GET", "/_failover")
    log_message(state)
    return not has_resumed, (f"cluster_uuid changed: {current_uuid != original_uuid}, writable: {state['writable']}, incomplete: "
                             f"{state['incomplete']}, max_staleness read: {count_documents(port, 'orders', 'max_staleness=5s')[:2]}")


run_case(run_steps)
