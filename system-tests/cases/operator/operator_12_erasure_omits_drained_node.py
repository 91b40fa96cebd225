#!/usr/bin/env python3
"""Promise: `_erasure` lists each place that may hold a deleted document, and it leaves every log within twice the delay.

Steps: on two nodes, write a document to an index without replicas and with an erasure delay of 2 s. Drain the node that holds
it. Delete the document, call `_forcemerge`, wait until `_erasure` reports `pending: false`, and search both data directories.
Expected: no file holds the document's value once `_erasure` reports completion.
Actual: the write-ahead log of the drained node, which still runs, holds it.
--control leaves the drain out.
"""
from _operations import IS_CONTROL, erase_document, find_files_with, run_case

from common import call_api, wait_until

SECRET = "ZqKxVwJmRyTnPuLs"


def run_steps(deployment):
    cluster = deployment.start_local_cluster(1, 2)
    port = cluster.get_port("home")
    call_api(port, "PUT", "/people", {"settings": {"index.number_of_replicas": 0, "index.compaction.erasure_delay": "2s"},
                                      "mappings": {"properties": {"card": {"type": "keyword"}}}})
    call_api(port, "PUT", "/people/_doc/erased", {"card": SECRET})
    call_api(port, "PUT", "/people/_doc/kept", {"card": "public"})
    holder = call_api(port, "GET", "/_cat/shards/people?format=json")[0]["node"]

    def find_secret():
        return [f"{node['name']}/{path}" for node in cluster.list_nodes() for path in find_files_with(node["data_dir"], SECRET)]

    if not find_secret():
        raise RuntimeError("the scan does not find the live document")
    if not IS_CONTROL:
        call_api(port, "POST", f"/_nodes/{holder}/_drain")
        wait_until(lambda: call_api(port, "GET", f"/_nodes/{holder}/_drain")["copies"] == 0, 60, f"{holder} is drained")
    if not erase_document(port, "people", "erased"):
        return False, "_erasure still reports pending"
    files = find_secret()
    wait_until(lambda: not find_secret(), 15)
    return bool(files), f"files with the deleted document when _erasure reported pending=false: {files}; 15 s later: {find_secret()}"


run_case(run_steps)
