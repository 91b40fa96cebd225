#!/usr/bin/env python3
"""If the root object of a snapshot is archived, a deletion tells the operator to delete that intact snapshot too.

Steps: take two snapshots. Answer the reads of the first one's root as S3 does for an archived object. Delete the second snapshot.
Expected: the deletion succeeds, or its error says that the object is archived. Once it is readable again, the first snapshot restores.
--control archives nothing.
"""
import sys

from _store_proxy import StoreRequest, StoreResponse, create_error, start_proxy, wait_for_green
from common import Cluster, call_api, count_documents, run_scenario, send_request
from snapshots import register_repository, restore_target


def delete_beside_archived_root(cluster: Cluster) -> tuple[bool, str]:
    proxy = start_proxy(cluster)
    home = cluster.get_port("home")
    wait_for_green(home)
    call_api(home, "PUT", "/orders/_doc/1", {"status": "new"})
    register_repository(cluster, "home")
    call_api(home, "PUT", "/_snapshot/backups/yearly?wait_for_completion=true")
    archived_keys = [key for key in proxy.list_keys() if "/roots/" in key and "--control" not in sys.argv]
    call_api(home, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true")

    def handle_request(request: StoreRequest) -> StoreResponse:
        is_archived = request.operation == "GET" and request.key in archived_keys
        return create_error(403, "InvalidObjectState") if is_archived else proxy.forward_request(request)

    proxy.handler = handle_request
    status, response = send_request(home, "DELETE", "/_snapshot/backups/nightly", timeout=60)
    reason = response.get("error", {}).get("reason", "")
    archived_keys.clear()
    restore_target(home, "backups", "yearly", "restored")
    count = count_documents(home, "restored", "max_staleness=0")[1]
    is_misleading = status != 200 and ("archived" not in reason or "also delete" in reason)
    return is_misleading or count != 1, f"the deletion got {status} ({reason}); the restored index has {count} of 1 documents"


run_scenario(delete_beside_archived_root, region_count=1, node_count=1)
