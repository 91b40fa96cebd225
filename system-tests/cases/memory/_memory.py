"""Helpers of the memory cases. The default heap is 1 GiB, at which docs/limits.md holds."""
import base64
import http.client
import json
import os
import sys
import time
import traceback

from common import call_api, send_request, start_cluster, wait_until

IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
SOURCE_ONLY_MAPPING = {"dynamic": False}


def run_case(scenario, region_count=1, node_count=1, processor_count=4, heap_mib=1024):
    """scenario(cluster) returns (is_violated, summary). Exit status: 1 violated, 0 held, 2 setup error."""
    os.environ["CONVOY_NODE_JAVA_OPTS"] = f"-Xms256m -Xmx{heap_mib}m -XX:ActiveProcessorCount={processor_count}"
    try:
        with start_cluster(region_count, node_count) as cluster:
            is_violated, summary = scenario(cluster)
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        print("SETUP ERROR:", repr(error)[:400])
        sys.exit(2)
    print(("VIOLATION: " if is_violated else "OK: ") + summary)
    sys.exit(1 if is_violated else 0)


def count_heap_errors(cluster):
    """Returns the number of exits with OutOfMemoryError by node name, without the nodes that have none."""
    counts = {}
    for node in cluster.list_nodes():
        with open(f"{cluster.directory}/{node['name']}/output.log", errors="replace") as file:
            counts[node["name"]] = file.read().count("Terminating due to java.lang.OutOfMemoryError")
    return {name: count for name, count in counts.items() if count}


def check_survival(cluster, summary, timeout=3, statuses=()):
    """Returns the scenario's result: violated if a node exits within timeout seconds, or statuses has a 500."""
    wait_until(lambda: count_heap_errors(cluster), timeout)
    counts = count_heap_errors(cluster)
    if counts:
        return True, f"{summary}; exits with OutOfMemoryError: {counts}"
    return 500 in statuses, f"{summary}; no node ran out of memory"


def require_survival(cluster):
    if count_heap_errors(cluster):
        raise RuntimeError(f"out of memory before the trigger: {count_heap_errors(cluster)}")


def send_and_discard(port, method, path, body=None, timeout=90):
    """Returns (status, byte count, first 200 bytes) of a response of any size. Status 0 is a connection failure."""
    data = body if body is None or isinstance(body, (str, bytes)) else to_json(body)
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, path, data, {"Content-Type": "application/json"})
        response = connection.getresponse()
        prefix = response.read(200)
        byte_count = len(prefix) + sum(len(chunk) for chunk in iter(lambda: response.read(MIB), b""))
        return response.status, byte_count, prefix.decode(errors="replace")
    except (OSError, http.client.HTTPException):
        return 0, 0, ""
    finally:
        connection.close()


def to_json(value):
    return json.dumps(value, separators=(",", ":"))


def create_index(port, name, mappings=SOURCE_ONLY_MAPPING, **settings):
    call_api(port, "PUT", "/" + name, {"settings": settings, "mappings": mappings})


def wait_until_green(port, timeout=90):
    wait_until(lambda: send_request(port, "GET", "/_cluster/health")[1].get("status") == "green", timeout, "green health")


def build_random_bulk(random_bytes, document_count=10):
    """Returns a bulk body with random_bytes of random data in Base64. It takes 1 to 4/3 times that in the log."""
    return b"".join(b'{"index":{}}\n{"data":"' + base64.b64encode(os.urandom(random_bytes // document_count)) + b'"}\n'
                    for _ in range(document_count))


def write_bulk(port, index, body, timeout=30):
    """Returns whether every item was stored. Retries a refused bulk for timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        status, _, prefix = send_and_discard(port, "POST", f"/{index}/_bulk?filter_path=errors", body, timeout)
        if status == 200 and '"errors":false' in prefix:
            return True
        if status == 0:
            return False
        time.sleep(0.2)
    return False


def list_placements(port):
    """Returns (primary node, backup nodes) by index name, for indices of one shard."""
    rows = call_api(port, "GET", "/_cat/shards?format=json")
    return {row["index"]: (row["node"], [other["node"] for other in rows if other["index"] == row["index"] and other["prirep"] != "p"])
            for row in rows if row["prirep"] == "p"}


def get_budget_bytes(port, budget):
    """Returns convoy_budget_used_bytes of budget, or None if the node does not report it."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    try:
        connection.request("GET", "/metrics")
        for line in connection.getresponse().read().decode().splitlines():
            if line.startswith("convoy_budget_used_bytes") and f'budget="{budget}"' in line:
                return int(float(line.split()[-1]))
    except (OSError, http.client.HTTPException):
        pass
    finally:
        connection.close()
    return None
