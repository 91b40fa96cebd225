#!/usr/bin/env python3
"""Promise: a deleted document leaves the logs within twice the erasure delay, and `_erasure` is pending until then.

Steps: write an event to a stream with an erasure delay of 10 s and a short retention. Delete the event and roll the stream over.
Wait until retention has deleted its generation and `GET /_erasure` reports `pending: false`, and search the data directory.
Expected: no file holds the event's value once `_erasure` reports completion.
Actual: the write-ahead log holds it, also after more than twice the delay.
--control uses a retention of one day.
"""
from _operations import IS_CONTROL, find_files_with, run_case

from common import call_api, wait_until

SECRET = "ZqKxVwJmRyTnPuLs"


def run_steps(deployment):
    cluster = deployment.start_local_cluster(1, 1)
    port = cluster.get_port("home")
    call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.undelete.period": "0s"}})
    call_api(port, "PUT", "/_ilm/policy/short", {"policy": {"phases": {
        "hot": {"actions": {"rollover": {"max_age": "1h"}}},
        "delete": {"min_age": "1d" if IS_CONTROL else "5s", "actions": {"delete": {}}}}}})
    call_api(port, "PUT", "/_index_template/events", {"index_patterns": ["events"], "data_stream": {}, "template": {
        "settings": {"index.lifecycle.name": "short", "index.compaction.erasure_delay": "10s"},
        "mappings": {"properties": {"card": {"type": "keyword"}}}}})
    index = call_api(port, "PUT", "/events/_create/erased", {"@timestamp": 1799020800000, "card": SECRET})["_index"]

    def find_secret():
        return find_files_with(cluster.list_nodes()[0]["data_dir"], SECRET)

    def is_pending():
        return call_api(port, "GET", "/_erasure")["pending"]

    call_api(port, "DELETE", f"/{index}/_doc/erased?refresh=true")
    if not find_secret() or not is_pending():
        raise RuntimeError("the deleted event is not in a file, or _erasure does not list it")
    call_api(port, "POST", "/events/_rollover")
    if not wait_until(lambda: not is_pending(), 90):
        return True, "_erasure still reports pending"
    files = find_secret()
    wait_until(lambda: not find_secret(), 30)
    return bool(files), f"files with the deleted event when _erasure reported pending=false: {files}; 30 s later: {find_secret()}"


run_case(run_steps)
