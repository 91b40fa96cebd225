#!/usr/bin/env python3
"""Promise: a deleted document leaves the object store, and `_erasure` lists the store until it has.

Steps: write a document and back up the disk. Make 100 catalog changes, and flush the index. Restore the backup, and send
`mark_restored` and `accept_loss`. Delete the document, call `_forcemerge`, wait until `_erasure` reports `pending: false`, and
search the bucket.
Expected: no object holds the document's value once `_erasure` reports completion.
Actual: the chunk that was uploaded between the backup and the restore still holds it.
--control restarts the node on its current disk.
"""
from _operations import IS_CONTROL, erase_document, find_files_with, get_bucket_directory, list_files, run_case

from common import call_api, is_writable, log_message, wait_until
from restores import take_over_store

SECRET = "ZqKxVwJmRyTnPuLs"


def run_steps(deployment):
    cluster = deployment.start_local_cluster(1, 1)
    port, bucket = cluster.get_port("home"), get_bucket_directory(cluster)
    call_api(port, "PUT", "/people", {"settings": {"index.compaction.erasure_delay": "2s"},
                                      "mappings": {"properties": {"card": {"type": "keyword"}}}})
    call_api(port, "PUT", "/people/_doc/erased", {"card": SECRET})
    call_api(port, "PUT", "/people/_doc/kept", {"card": "public"})
    cluster.run_command("pause", "home-0")
    cluster.save_data("home")
    cluster.run_command("resume", "home-0")
    for number in range(100):
        call_api(port, "PUT", f"/_index_template/other-{number}", {"index_patterns": [f"other-{number}"]})
    call_api(port, "POST", "/people/_flush")
    wait_until(lambda: find_files_with(bucket, SECRET), 20, "the scan finds the live document in the bucket")
    cluster.run_command("kill", "home-0")
    if not IS_CONTROL:
        cluster.restore_data("home")
    cluster.run_command("start", "home-0")
    if not IS_CONTROL:
        call_api(port, "POST", "/_failover/mark_restored")
        take_over_store(port)
        wait_until(lambda: is_writable(port), 40, "the restored cluster takes writes")
        call_api(port, "POST", "/_failover/accept_loss")
    if not erase_document(port, "people", "erased"):
        return False, "_erasure still reports pending"
    objects = find_files_with(bucket, SECRET)
    wait_until(lambda: not find_files_with(bucket, SECRET), 15)
    log_message("objects:", [path[:60] for path in list_files(bucket)])
    return bool(objects), (f"{len(objects)} objects held the deleted document when _erasure reported pending=false, and "
                           f"{len(find_files_with(bucket, SECRET))} did 15 s later")


run_case(run_steps)
