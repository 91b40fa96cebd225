#!/usr/bin/env python3
"""Promise: a deleted document leaves every node's files, and `_erasure` lists a node until it has.

Steps: flush one document, then 3 MB of others. Limit the link to the store, add a search replica, and remove it during its
download. Delete the document, call `_forcemerge`, wait until `_erasure` reports `pending: false`, and search `rebuilds/`.
Expected: no file holds the document's value. Actual: the cancelled download holds it.
--control adds no search replica.
"""
import base64
import os

from _operations import IS_CONTROL, erase_document, find_files_with, run_case

from common import call_api, wait_until

SECRET = "ZqKxVwJmRyTnPuLs"


def run_steps(deployment):
    cluster = deployment.start_local_cluster(1, 2)
    port = cluster.get_port("home")
    call_api(port, "PUT", "/people", {"settings": {"index.number_of_replicas": 0, "index.compaction.erasure_delay": "2s"},
                                      "mappings": {"properties": {"card": {"type": "keyword"}}}})
    call_api(port, "PUT", "/people/_doc/erased", {"card": SECRET})
    call_api(port, "POST", "/people/_flush")
    call_api(port, "POST", "/people/_bulk", "".join(
        '{"index":{}}\n{"card":"%s"}\n' % base64.b64encode(os.urandom(750)).decode() for _ in range(3000)))
    call_api(port, "POST", "/people/_flush")

    def find_secret():
        return [f"{node['name']}/rebuilds/{path}" for node in cluster.list_nodes()
                for path in find_files_with(node["data_dir"] + "/rebuilds", SECRET)]

    if not IS_CONTROL:
        holder = call_api(port, "GET", "/_cat/shards/people?format=json")[0]["node"]
        reader = next(node["name"] for node in cluster.list_nodes() if node["name"] != holder)
        cluster.run_command("link", reader, "home-store", "--bandwidth", "2mbit")
        call_api(port, "PUT", "/people/_settings", {"index.number_of_search_replicas": 1})
        wait_until(find_secret, 30, "the first segment is downloaded")
        call_api(port, "PUT", "/people/_settings", {"index.number_of_search_replicas": 0})
    if not erase_document(port, "people", "erased"):
        return False, "_erasure still reports pending"
    files = find_secret()
    call_api(port, "DELETE", "/people?purge=true")
    wait_until(lambda: not find_secret(), 5)
    return bool(files), f"files with the deleted document at pending=false: {files}; 5 s after the index was deleted: {len(find_secret())}"


run_case(run_steps)
