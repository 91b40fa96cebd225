"""Helpers of the cases in this directory."""
import glob
import json
import os
import signal
import sys

from common import call_api, is_writable, send_request, wait_until

IS_CONTROL = "--control" in sys.argv


def index_documents(port, index, documents, parameters=""):
    """Stores the dictionary of id to source, and raises unless every item is acknowledged."""
    body = "".join(json.dumps({"index": {"_id": str(key)}}) + "\n" + json.dumps(source) + "\n" for key, source in documents.items())
    response = call_api(port, "POST", f"/{index}/_bulk?{parameters}", body)
    if response["errors"]:
        raise RuntimeError(f"bulk to {index} failed: {json.dumps(response)[:300]}")
    return response


def generate_value(generator):
    """Returns a random string that the record codec stores literally."""
    return "".join(generator.choices("GHJKLMNPQRSTVWXZghjkmnpqrstvwxz~!#$%&*+=?@^", k=28))


def list_segment_files(cluster, node_name):
    return glob.glob(cluster.list_nodes(node_name)[0]["data_dir"] + "/shards/*/*.segment")


def overwrite_bytes(paths, original, replacement):
    """Overwrites every occurrence of original in place, and returns their number."""
    match_count = 0
    for path in paths:
        with open(path, "r+b", buffering=0) as file:
            content = file.read()
            offset = content.find(original)
            while offset >= 0:
                os.pwrite(file.fileno(), replacement, offset)
                match_count += 1
                offset = content.find(original, offset + 1)
    return match_count


def damage_value(cluster, node_name, value):
    """Flips the case bit of one letter of value in the node's segment files. Records can share its first and last characters."""
    part = value[5:-8].encode()
    offset = next(offset for offset in range(len(part)) if part[offset:offset + 1].isalpha())
    if not overwrite_bytes(list_segment_files(cluster, node_name), part, part[:offset + 1].swapcase()):
        raise RuntimeError(f"value {value} is in no segment file of {node_name}")


def get_primary_node(port, index):
    return next(copy["node"] for copy in call_api(port, "GET", f"/{index}/_checkpoints")["copies"] if copy["role"] == "primary")


def list_ids(port, target, parameters="max_staleness=5s"):
    """Returns (status, sorted ids, _freshness or the error's reason)."""
    status, response = send_request(port, "GET", f"/{target}/_search?size=1000&{parameters}")
    return (status, sorted(hit["_id"] for hit in response.get("hits", {}).get("hits", [])),
            response.get("_freshness") or response.get("error", {}).get("reason"))


def rebuild_region(cluster, region):
    """Restarts the region as an empty cluster that leads itself. Returns its former cluster settings."""
    port = cluster.get_port(region)
    settings = call_api(port, "GET", "/_cluster/settings?flat_settings=true")["persistent"]
    cluster.run_command("kill", region)
    cluster.erase_data(region)
    cluster.run_command("start", region)
    wait_until(lambda: is_writable(port), 40, f"the empty {region} takes writes")
    return settings


def follow_leader(port, settings, leader="home", has_group=False):
    call_api(port, "PUT", "/_cluster/settings", {"persistent": settings})
    call_api(port, "PUT", "/_ccr/auto_follow/all", {"remote_cluster": leader, "leader_index_patterns": ["*"]})
    if has_group:
        call_api(port, "PUT", "/_failover/group", {"clusters": ["home", "east", "west"]})


def save_snapshot(cluster, prefix):
    """Copies the data directories of suspended nodes, as a volume snapshot would."""
    pids = [node["pid"] for node in cluster.list_nodes(prefix)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        cluster.save_data(prefix)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def promote_region(port):
    wait_until(lambda: send_request(port, "POST", "/_failover/promote", timeout=50)[0] == 200, 60, "a promotion")
    wait_until(lambda: is_writable(port), 40, "the promoted region takes writes")


def remove_group(cluster):
    """Returns the ports of home, east and west."""
    ports = [cluster.get_port(name) for name in ("home", "east", "west")]
    for port in ports:
        call_api(port, "DELETE", "/_failover/group")
    return ports


def mark_restored(port):
    wait_until(lambda: send_request(port, "POST", "/_failover/mark_restored")[0] == 200, 30, "mark_restored")
