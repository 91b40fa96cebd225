"""Helpers of the write path cases."""
import http.client
import json
import os
import pathlib
import signal
import sys
import threading
import time

from common import call_api, send_request, wait_until
from faults import get_health, get_raft_leader, list_node_names

IS_CONTROL = "--control" in sys.argv


class Session:
    """A persistent connection, so that no TCP handshake delays a request."""

    def __init__(self, port, timeout=40):
        self.connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        self.connection.connect()

    def send_request(self, method, path, body=None):
        data = body if body is None or isinstance(body, str) else json.dumps(body)
        self.connection.request(method, path, data and data.encode(), {"Content-Type": "application/json"})
        response = self.connection.getresponse()
        return response.status, json.loads(response.read() or "{}")

    def call_api(self, method, path, body=None):
        status, response = self.send_request(method, path, body)
        if status >= 300:
            raise RuntimeError(f"{method} {path}: status {status}: {response}")
        return response


def list_copies(port, index):
    return send_request(port, "GET", f"/{index}/_checkpoints")[1].get("copies", [])


def wait_for_green(port):
    wait_until(lambda: get_health(port) == "green", 60, f"green health on port {port}")


def create_index_on_node(port, node_name, prefix, settings=None, mappings=None):
    """Creates indices with one voter until that voter is node_name, and returns the name of that index."""
    for number in range(24):
        index = f"{prefix}-{number}"
        call_api(port, "PUT", f"/{index}", {"mappings": mappings or {}, "settings": {
            "number_of_shards": 1, "number_of_replicas": 0, **(settings or {})}})
        wait_for_green(port)
        if any(copy["node"] == node_name and copy["role"] == "primary" for copy in list_copies(port, index)):
            return index
    raise RuntimeError(f"none of 24 indices has its primary on {node_name}")


def split_by_raft_role(cluster, region="home"):
    """Returns the name of the Raft leader and the names of the other nodes."""
    leader = get_raft_leader(cluster, region)
    return leader, [name for name in list_node_names(cluster, region) if name != leader]


def is_process_running(pid):
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def terminate_node(cluster, node_name):
    """Sends SIGTERM, and returns the seconds until the process has ended."""
    pid = cluster.list_nodes(node_name)[0]["pid"]
    os.kill(pid, signal.SIGTERM)
    return wait_until(lambda: not is_process_running(pid), 40, f"{node_name} has ended")


class BulkWriters:
    """Closed-loop clients on persistent connections. Each ends at its first connection error."""

    def __init__(self, ports, path, body):
        self.records, self.stop_event = [], threading.Event()
        self.threads = [threading.Thread(target=self.send_bulks, args=(port, path, body), daemon=True) for port in ports]
        for thread in self.threads:
            thread.start()

    def send_bulks(self, port, path, body):
        """Records (start, status, error). Status 0 is a closed connection, -1 a refused one."""
        session = Session(port)
        while not self.stop_event.is_set():
            start = time.monotonic()
            try:
                status, response = session.send_request("POST", path, body)
            except (OSError, http.client.HTTPException) as error:
                self.records.append((start, -1 if isinstance(error, ConnectionRefusedError) else 0, repr(error)))
                return
            results = [result for item in response.get("items", []) for result in item.values()] or [{**response, "status": status}]
            worst = max(results, key=lambda result: (result["status"] == 500, result["status"]))
            self.records.append((start, worst["status"], worst.get("error")))

    def stop(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()
        return self.records
