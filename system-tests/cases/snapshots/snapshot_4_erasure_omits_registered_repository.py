#!/usr/bin/env python3
"""`_erasure` omits a repository that holds this cluster's snapshots, once that has been registered again or made readonly.

Promise: `GET /_erasure` names the cluster's repositories with snapshots under `repositories` (snapshots.md, compaction.md).
Steps: take a snapshot of a document, and delete the document. Put the repository again with `readonly: true`. Then unregister it and
register it as writable, as the manual advises after a second writer.
Expected: `_erasure` names the repository after each step, since its snapshot still restores the document.
--control puts the repository with unchanged settings.
"""
import sys

from common import Cluster, call_api, is_writable, run_scenario, send_request, wait_until
from snapshots import register_repository, restore_target


def names_repository(port: int) -> bool:
    return wait_until(lambda: "backups" in call_api(port, "GET", "/_erasure").get("repositories", []), 10) is not None


def register_repository_again(cluster: Cluster) -> tuple[bool, str]:
    home, is_control = cluster.get_port("home"), "--control" in sys.argv
    wait_until(lambda: is_writable(home), 60, "home is writable")
    call_api(home, "PUT", "/customers/_doc/1", {"status": "to be erased"})
    register_repository(cluster, "home")
    call_api(home, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true")
    call_api(home, "DELETE", "/customers/_doc/1")
    if not names_repository(home):
        raise RuntimeError("_erasure does not name the repository after its first snapshot")
    settings = call_api(home, "GET", "/_snapshot/backups")["backups"]["settings"]
    call_api(home, "PUT", "/_snapshot/backups", {"type": "s3", "settings": {**settings, "readonly": not is_control}})
    is_named_if_readonly = names_repository(home)
    if not is_control:
        call_api(home, "DELETE", "/_snapshot/backups")
    register_repository(cluster, "home")
    is_named_if_registered = names_repository(home)
    restore_target(home, "backups", "nightly", "customers-restored")
    status = send_request(home, "GET", "/customers-restored/_doc/1")[0]
    return not (is_named_if_readonly and is_named_if_registered), (
        f"_erasure names the repository after the first step: {is_named_if_readonly}, after the second: {is_named_if_registered}; "
        f"a get of the deleted document in the restored index has status {status}")


run_scenario(register_repository_again, region_count=1, node_count=1)
