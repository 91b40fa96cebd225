#!/usr/bin/env python3
"""An index that is undeleted after its cluster has joined a leader of a lower epoch loses acknowledged writes in the next failover.

Promise: a merged document is as if both leaders' operations ran in order (tail-recovery.md); a failover loses no acknowledged write.
Steps: after three switchovers, east leads epoch 4, writes `orders` and deletes it. Home is lost for good and rebuilt empty. East follows it,
which lowers its epoch to 1, and takes over again in epoch 2. East restores `orders`. It is cut off, and replaces, updates and deletes one
document each. Home is promoted and writes another document. Heal.
Expected: east's three writes are in both regions.
--control leaves out the loss of home and the join.
"""
import os
import shutil

from common import Cluster, call_api, count_documents, is_writable, log_message, wait_until
from scenarios import IS_CONTROL, promote_region, read_sources, require_condition, run_case, wait_for_merge


def get_seeds(port: int) -> dict[str, object]:
    return {key: value for key, value in call_api(port, "GET", "/_cluster/settings?flat_settings=true")["persistent"].items() if key.endswith(".seeds")}


def join_rebuilt_home(cluster: Cluster, home: int, east: int) -> None:
    home_seeds, east_seeds = get_seeds(home), get_seeds(east)
    cluster.run_command("kill", "home")
    cluster.erase_data("home")
    bucket = cluster.read_manifest()["regions"][0]["store"]["data_dir"] + "/convoy"
    for name in os.listdir(bucket):
        shutil.rmtree(f"{bucket}/{name}")
    call_api(east, "PUT", "/_cluster/settings", {"persistent": dict.fromkeys(east_seeds)})
    wait_until(lambda: call_api(east, "POST", "/_failover/accept_loss") and not call_api(east, "GET", "/_failover")["incomplete"], 60, "east accepts the loss")
    wait_until(lambda: not call_api(east, "GET", "/_erasure").get("deleted_indices", {}).get("nodes"), 20)
    cluster.run_command("start", "home")
    wait_until(lambda: is_writable(home), 60, "the rebuilt home leads itself")
    call_api(east, "PUT", "/_cluster/settings", {"persistent": east_seeds})
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["*"]})
    call_api(home, "PUT", "/marker/_doc/1", {"n": 0})
    wait_until(lambda: count_documents(east, "marker", "allow_incomplete=true")[1] == 1, 60, "east follows the rebuilt home")
    log_message("after the join:", call_api(east, "GET", "/_failover"))
    call_api(home, "PUT", "/_cluster/settings", {"persistent": home_seeds})
    read_sources(east, "marker")
    promote_region(east)
    wait_for_merge(east)


def check_undeleted_index(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    for port in (east, home, east):
        promote_region(port)
        wait_for_merge(port)
    for name in ("replaced", "updated", "deleted"):
        call_api(east, "PUT", f"/orders/_doc/{name}", {"n": 1})
    require_condition("incomplete_snapshots" not in call_api(east, "DELETE", "/orders"), "the snapshot is complete")
    epochs = [call_api(east, "GET", "/_failover")["epoch"]]
    if not IS_CONTROL:
        join_rebuilt_home(cluster, home, east)
    call_api(east, "POST", "/_snapshot/deleted/orders/_restore?wait_for_completion=true")
    wait_until(lambda: is_writable(east) and len(read_sources(home, "orders")) == 3, 60, "home has the restored index")
    epochs.append(call_api(east, "GET", "/_failover")["epoch"])
    cluster.run_command("partition", "home", "east")
    call_api(east, "PUT", "/orders/_doc/replaced", {"n": 2})
    call_api(east, "POST", "/orders/_update/updated", {"doc": {"n": 2}})
    call_api(east, "DELETE", "/orders/_doc/deleted")
    promote_region(home)
    call_api(home, "PUT", "/orders/_doc/other", {"n": 3})
    cluster.run_command("heal")
    wait_for_merge(home)
    results = [read_sources(port, "orders") for port in (home, east)]
    return (results != [{"replaced": {"n": 2}, "updated": {"n": 2}, "other": {"n": 3}}] * 2,
            f"the index was deleted in epoch {epochs[0]} and restored in epoch {epochs[1]}; complete reads have {results}")


run_case(check_undeleted_index, region_count=2)
