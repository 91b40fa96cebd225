"""Helpers of the cases that promote home, east and west in turn, without a group."""
import json

from _local_indices import promote_region, put_documents, wait_for_count

from common import call_api, send_request, wait_until

REGIONS = ("home", "east", "west")
# A hidden index needs higher sequence numbers than its target, for its marks to cover the target's versions.
HIDDEN_WRITE_COUNT = 20


def follow_without_group(cluster):
    """Makes east and west follow everything on home, and returns the three ports."""
    ports = [cluster.get_port(region) for region in REGIONS]
    for port in ports:
        call_api(port, "DELETE", "/_failover/group")
    put_documents(ports[0], "sync", [0], "home")
    for port in ports[1:]:
        call_api(port, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["*"]})
        wait_for_count(port, "sync", 1)
    return ports


def isolate_region(cluster, region):
    for other in REGIONS:
        if other != region:
            cluster.run_command("partition", region, other)


def unfollow_index(port, index):
    """Retries the 503 that a pending merge causes."""
    wait_until(lambda: send_request(port, "POST", f"/{index}/_ccr/unfollow")[0] == 200, 30, f"port {port} unfollows {index}")


def enter_group_after_copying(port: int, index: str, copy_name: str) -> bool:
    """Puts the group on a follower, and returns whether that got 400 for the unfollowed index.

    If so, it writes the documents to the leader's copy_name, deletes the index and puts the group again.
    """
    status, response = send_request(port, "PUT", "/_failover/group", {"clusters": list(REGIONS)})
    if status != 400 or index not in json.dumps(response):
        return False
    call_api(port, "POST", f"/{index}/_refresh")
    hits = call_api(port, "GET", f"/{index}/_search?size=1000")["hits"]["hits"]
    for hit in hits:
        call_api(port, "PUT", f"/{copy_name}/_doc/{hit['_id']}", hit["_source"])
    call_api(port, "DELETE", f"/{index}")
    call_api(port, "PUT", "/_failover/group", {"clusters": list(REGIONS)})
    return True


def delete_absent_ids(port, index, ids):
    for document_id in ids:
        status = send_request(port, "DELETE", f"/{index}/_doc/{document_id}")[0]
        if status != 404:
            raise RuntimeError(f"the delete of {document_id} got status {status}")


def promote_east_without_merge(cluster):
    """Promotes east, which home must not reach. West enters that epoch and is then cut off, with no catalog exchanged.

    Epochs of one number have a random order, so only this puts west's next epoch above east's.
    """
    east, west = cluster.get_port("east"), cluster.get_port("west")
    key = "cluster.remote.west.seeds"
    settings = call_api(east, "GET", "/_cluster/settings?flat_settings=true")["persistent"]
    # With home's address, east cannot fetch west's catalog, but still answers west.
    call_api(east, "PUT", "/_cluster/settings", {"persistent": {key: settings["cluster.remote.home.seeds"]}})
    promote_region(east)
    wait_until(lambda: call_api(west, "GET", "/_failover")["leader"] == "east", 60, "west enters east's epoch")
    cluster.run_command("partition", "east", "west")
    call_api(east, "PUT", "/_cluster/settings", {"persistent": {key: settings[key]}})


def merge_without_west(cluster):
    """Makes east hide home's `orders` in its own, while west is cut off with a copy of home's.

    Returns the three ports, and the markers of the documents other than id 0.
    """
    home, east, west = follow_without_group(cluster)
    cluster.run_command("partition", "home", "east")
    for _ in range(HIDDEN_WRITE_COUNT):
        put_documents(home, "orders", [0], "home")
    markers = put_documents(home, "orders", [1], "home")
    wait_for_count(west, "orders", 2)
    cluster.run_command("partition", "home", "west")
    promote_east_without_merge(cluster)
    markers |= put_documents(east, "orders", [10], "east")
    cluster.run_command("pause", "west")
    cluster.run_command("heal")
    isolate_region(cluster, "west")
    cluster.run_command("resume", "west")
    wait_for_count(east, "orders", 3)
    return (home, east, west), markers


def erase_hidden_document(port):
    """Deletes id 0 after merge_without_west, and waits until the leader has logged that in the hidden index too."""
    def count_hidden_garbage():
        return sum(shard["documents"] for shard in call_api(port, "GET", "/orders/_erasure")["shards"] if shard.get("hidden"))

    call_api(port, "DELETE", "/orders/_doc/0")
    wait_until(lambda: count_hidden_garbage() == HIDDEN_WRITE_COUNT, 60, "the leader deletes id 0 in the hidden index")
