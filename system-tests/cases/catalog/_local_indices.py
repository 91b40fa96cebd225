"""Helpers of the cases that merge a promoted follower's local indices. They use the regions home and east, without a group."""
import json
import sys
from typing import Optional

from common import call_api, count_documents, is_reconciled, is_writable, send_request, wait_until

IS_CONTROL = "--control" in sys.argv


def put_policy(port, name, min_age):
    call_api(port, "PUT", f"/_ilm/policy/{name}", {"policy": {"phases": {"delete": {"min_age": min_age, "actions": {"delete": {}}}}}})


def put_documents(port, index, ids, writer):
    """Indexes {"marker": "WRITER:ID"} under each id, and returns the markers. Every item must be acknowledged."""
    markers = {str(document_id): f"{writer}:{document_id}" for document_id in ids}
    body = "".join(json.dumps({"index": {"_id": key}}) + "\n" + json.dumps({"marker": marker}) + "\n" for key, marker in markers.items())
    if call_api(port, "POST", f"/{index}/_bulk?refresh=true", body)["errors"]:
        raise RuntimeError(f"an item of the bulk to {index} on port {port} failed")
    return set(markers.values())


def wait_for_count(port, target, expected_count):
    wait_until(lambda: count_documents(port, target)[1] == expected_count, 30, f"{expected_count} documents in {target} on port {port}")


def list_sources(port, target):
    status, response = send_request(port, "GET", f"/{target}/_search?size=1000")
    if status not in (200, 404):
        raise RuntimeError(f"the search of {target} on port {port} got status {status}")
    return [hit["_source"] for hit in response["hits"]["hits"]] if status == 200 else []


def list_kept_markers(port, index):
    """Returns the markers in index, in its -recovered- indices and in convoy-conflicts."""
    conflicts = [json.loads(entry["source"]) for entry in list_sources(port, "convoy-conflicts")]
    return {source["marker"] for source in list_sources(port, index + "*") + conflicts}


def promote_region(port: int, unfollowed_index: Optional[str] = None) -> None:
    """Waits until the promoted cluster is writable. With unfollowed_index, it requires the 400 that names it, and then sets force."""
    if unfollowed_index:
        status, response = send_request(port, "POST", "/_failover/promote", timeout=70)
        if status != 400 or unfollowed_index not in json.dumps(response):
            raise RuntimeError(f"the promotion on port {port} with the unfollowed {unfollowed_index} got status {status}: {response}")
    call_api(port, "POST", "/_failover/promote?force=true" if unfollowed_index else "/_failover/promote")
    wait_until(lambda: is_writable(port), 30, f"port {port} is writable")


def promote_during_partition(cluster, region, unfollowed_index=None):
    cluster.run_command("partition", "home", "east")
    promote_region(cluster.get_port(region), unfollowed_index)


def merge_former_leader(cluster, leader_port):
    """Ends the partition, and waits until the leader has merged the other region's catalog and tails."""
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(leader_port) and send_request(leader_port, "GET", "/_failover")[1].get("incomplete") is False,
               60, "incomplete clears")
