#!/usr/bin/env python3
"""The abort of a snapshot leaves the chunk that was being uploaded in the repository, where nothing reports or deletes it.

Promise: a deletion removes the objects that only its snapshot uses, and _erasure names the repositories that may hold documents (snapshots.md).
Steps: store an index of 1 MB, and limit the link to the store to 1 Mbit/s. Start a snapshot, and delete it while its chunk is being uploaded.
Purge the index.
Expected: the repository has no chunk once the upload has ended.
Actual: the deletion's scan precedes the end of the upload. The chunk stays, and _erasure is not pending and names no repository.
--control deletes the snapshot after it has finished.
"""
import pathlib
import sys
import time

from common import Cluster, call_api, is_writable, log_message, run_scenario, wait_until
from snapshots import count_uploaded_bytes, register_repository, store_large_index


def list_chunks(cluster: Cluster) -> list[pathlib.Path]:
    return [path for path in pathlib.Path(cluster.directory, "home-store").glob("**/backups/snapshots/*/*/*") if path.parent.name != "catalogs"]


def abort_snapshot(cluster: Cluster) -> tuple[bool, str]:
    home = cluster.get_port("home")
    wait_until(lambda: is_writable(home), 60, "home is writable")
    store_large_index(home)
    register_repository(cluster, "home")
    cluster.run_command("link", "home-0", "home-store", "--bandwidth", "1mbit")
    initial_bytes = count_uploaded_bytes(cluster)
    call_api(home, "PUT", f"/_snapshot/backups/nightly?wait_for_completion={str('--control' in sys.argv).lower()}")
    wait_until(lambda: count_uploaded_bytes(cluster) > initial_bytes + 100_000, 60, "the upload has begun")
    call_api(home, "DELETE", "/_snapshot/backups/nightly")
    call_api(home, "DELETE", "/orders?purge=true")
    wait_until(lambda: not call_api(home, "GET", "/_erasure")["pending"], 60, "the purged index is erased")
    time.sleep(20)
    wait_until(lambda: not list_chunks(cluster), 20)
    log_message("erasure:", call_api(home, "GET", "/_erasure"), "snapshots:", call_api(home, "GET", "/_snapshot/backups/_all"))
    chunks = list_chunks(cluster)
    return bool(chunks), f"the repository has {len(chunks)} objects with {sum(path.stat().st_size for path in chunks)} bytes and no snapshot"


run_scenario(abort_snapshot, region_count=1, node_count=1)
