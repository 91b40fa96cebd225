#!/usr/bin/env python3
"""A failed restore says that it changed nothing, although `include_global_state` has replaced a template.

Steps: take a snapshot, delete the template and the index, remove the snapshot's chunks, and restore.
Expected: the error names the global state.
--control restores without it.
"""
import pathlib

from scenarios import IS_CONTROL, require_condition, run_case
from snapshots import register_repository

from common import Cluster, call_api, send_request


def check_error(cluster: Cluster, home: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/_index_template/orders", {"index_patterns": ["orders"]})
    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    register_repository(cluster, "home")
    call_api(home, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true")
    call_api(home, "DELETE", "/orders")
    call_api(home, "DELETE", "/_index_template/orders")
    for path in list(pathlib.Path(cluster.directory, "home-store/data/convoy/backups").rglob("*")):
        if path.is_file() and path.parent.name not in ("catalogs", "roots"):
            path.unlink()
    status, response = send_request(home, "POST", "/_snapshot/backups/nightly/_restore?wait_for_completion=true",
                                    {"include_global_state": not IS_CONTROL}, timeout=90)
    require_condition("has failed" in str(response), f"the restore fails, but got {status}: {response}")
    reason = response["error"]["reason"]
    has_template = send_request(home, "GET", "/_index_template/orders")[0] == 200
    return has_template != ("include_global_state" in reason), f"the template is back: {has_template}; the error is: {reason}"


run_case(check_error, region_count=1)
