#!/usr/bin/env python3
"""After a second restore from one backup, an intact snapshot is listed twice and cannot be restored, and a deleted one is SUCCESS again.

Promises: any cluster that can read a repository restores its snapshots, and a deletion removes a snapshot (snapshots.md).
Steps: take the snapshots `first` and `second`, and back up the region's disks. Restore the region by the runbook, and delete `first`.
Restore the region from the same backup again, and take the snapshot `third`.
Expected: the repository lists `second` and `third`, and `second` can be restored.
Actual: it lists `first`, whose objects are gone, and `second` twice. The restore of `second` gets 400, also by its UUID.
--control backs up the disks again before the second restore.
"""
from common import Cluster, call_api, is_writable, send_request, wait_until
from restores import take_over_store
from scenarios import IS_CONTROL, run_case, wait_for_merge
from snapshots import register_repository


def restore_region(cluster: Cluster, home: int, takes_backup: bool) -> None:
    cluster.run_command("down")
    if takes_backup:
        cluster.save_data("home")
    cluster.restore_data("home")
    cluster.run_command("up")
    call_api(home, "POST", "/_failover/mark_restored")
    wait_until(lambda: is_writable(home), 90, "home is writable")
    call_api(home, "POST", "/_failover/accept_loss")
    take_over_store(home)
    wait_for_merge(home)


def take_snapshot(port: int, name: str) -> str:
    """Returns the snapshot's UUID."""
    call_api(port, "PUT", f"/orders/_doc/{name}", {"n": 1})
    return call_api(port, "PUT", f"/_snapshot/backups/{name}?wait_for_completion=true")["snapshot"]["uuid"]


def check_listing(cluster: Cluster, home: int) -> tuple[bool, str]:
    register_repository(cluster, "home")
    take_snapshot(home, "first")
    uuid = take_snapshot(home, "second")
    restore_region(cluster, home, takes_backup=True)
    call_api(home, "DELETE", "/_snapshot/backups/first")
    restore_region(cluster, home, takes_backup=IS_CONTROL)
    take_snapshot(home, "third")
    names = [snapshot["snapshot"] for snapshot in call_api(home, "GET", "/_snapshot/backups/*")["snapshots"] if snapshot["state"] == "SUCCESS"]
    status, response = send_request(home, "POST", f"/_snapshot/backups/{uuid}/_restore?wait_for_completion=true",
                                    {"rename_pattern": ".+", "rename_replacement": "restored"}, timeout=70)
    return (status != 200 or names != ["second", "third"],
            f"the SUCCESS snapshots are {names}; the restore of `second` got {status} {response.get('error', {}).get('reason', '')}")


run_case(check_listing, region_count=1)
