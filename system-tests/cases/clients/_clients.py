"""Helpers for the client and access control cases: clusters of one node each, HTTP requests and the exit status."""
import base64
import http.client
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

LAUNCHER = os.environ.get("CONVOY")
BASE_PORT = int(os.environ.get("BASE_PORT", "16000"))
IS_CONTROL = "--control" in sys.argv


def wait_until(predicate, timeout, description=None):
    """Returns whether predicate became true. On timeout raises if description is given."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            if description:
                raise RuntimeError(f"timeout after {timeout} s: {description}")
            return False
        time.sleep(0.2)
    return True


class Node:
    """A cluster of one node. With security, HTTP has authentication without TLS, and the transport has mutual TLS."""

    def __init__(self, directory, cluster_name, port, is_secured, follow_patterns):
        self.cluster_name, self.port, self.seed = cluster_name, port, f"127.0.0.1:{port + 1}"
        self.config_path, self.log_path = directory / f"{cluster_name}.yaml", directory / f"{cluster_name}.log"
        self.process, self.admin_key = None, None
        node_name = f"{cluster_name}-0"
        config = (f"cluster_name: {cluster_name}\nnode_name: {node_name}\ndata_dir: {directory / node_name}\n"
                  f"http: {{port: {port}}}\ntransport: {{port: {port + 1}}}\n")
        if is_secured:
            secrets = directory / "secrets"
            subprocess.run([LAUNCHER, "security", "init", "--dir", secrets, "--cluster", cluster_name, "--node", f"{node_name}=127.0.0.1",
                            *(["--follow", follow_patterns] if follow_patterns else [])], check=True, capture_output=True)
            config += f"security: {{directory: {secrets / cluster_name / node_name}, http_tls: false}}\n"
            secret = ((secrets / cluster_name if follow_patterns else secrets) / "admin.secret").read_text().strip()
            self.admin_key = base64.b64encode(f"admin:{secret}".encode()).decode()
        self.config_path.write_text(config)

    def start_process(self):
        with self.log_path.open("a") as log_file:
            self.process = subprocess.Popen([LAUNCHER, "node", "--config", self.config_path], stdout=log_file, stderr=log_file,
                                            env={"CONVOY_JAVA_OPTS": "-Xmx1g", **os.environ})

        def is_ready():
            if self.process.poll() is not None:
                raise RuntimeError(f"{self.cluster_name} exited: {self.log_path.read_text()[-300:]!r}")
            return self.send_request("GET", "/_cluster/health?wait_for_status=yellow&timeout=1s")[0] == 200

        wait_until(is_ready, 90, f"start of {self.cluster_name}")

    def kill_process(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def send_raw_request(self, method, path, body=None, key=None, headers=None, timeout=60):
        """Returns (status, body bytes); status 0 is a connection error. key is an encoded API key, by default the admin's."""
        data = body if body is None or isinstance(body, bytes) else (body if isinstance(body, str) else json.dumps(body)).encode()
        authorization = {"Authorization": f"ApiKey {key or self.admin_key}"} if key or self.admin_key else {}
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            connection.request(method, path, data, {"Content-Type": "application/json", **authorization, **(headers or {})})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def send_request(self, method, path, body=None, **options):
        status, data = self.send_raw_request(method, path, body, **options)
        return status, json.loads(data or "{}")

    def call_api(self, method, path, body=None, **options):
        status, response = self.send_request(method, path, body, **options)
        if not 200 <= status < 300:
            raise RuntimeError(f"{method} {path} on {self.cluster_name}: status {status}: {json.dumps(response)[:300]}")
        return response

    def create_key(self, name, patterns, privileges):
        """Returns the encoded key."""
        return self.call_api("POST", "/_security/api_key", {"name": name, "indices": [{"names": patterns, "privileges": privileges}]})["encoded"]

    def create_index(self, name, properties, documents=()):
        """Indexes the documents under the ids "0", "1", ..."""
        self.call_api("PUT", f"/{name}", {"mappings": {"properties": properties}})
        for document_id, document in enumerate(documents):
            self.call_api("PUT", f"/{name}/_doc/{document_id}?refresh=true", document)

    def search_hits(self, target, body=None, **options):
        """Returns the hits, or an empty list if the search is refused."""
        return self.send_request("POST", f"/{target}/_search", body or {"size": 1000}, **options)[1].get("hits", {}).get("hits", [])

    def add_seeds(self, other):
        self.call_api("PUT", "/_cluster/settings", {"persistent": {f"cluster.remote.{other.cluster_name}.seeds": [other.seed]}})

    def follow_cluster(self, leader, patterns=("*",)):
        self.add_seeds(leader)
        self.call_api("PUT", "/_ccr/auto_follow/all", {"remote_cluster": leader.cluster_name, "leader_index_patterns": list(patterns)})

    def wait_until_writable(self):
        wait_until(lambda: self.send_request("GET", "/_failover/writable")[0] == 200, 60, f"{self.cluster_name} takes writes")


class Deployment:
    def __init__(self):
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="convoy-repro-", dir=os.environ.get("CLUSTER_PARENT")))
        self.nodes = []

    def start_node(self, cluster_name="home", is_secured=False, follow_patterns=None):
        node = Node(self.directory, cluster_name, BASE_PORT + 2 * len(self.nodes), is_secured, follow_patterns)
        self.nodes.append(node)
        node.start_process()
        return node

    def close(self):
        for node in self.nodes:
            node.kill_process()
        if not os.environ.get("KEEP_DATA"):
            shutil.rmtree(self.directory, ignore_errors=True)


def diverge_and_merge(home, east, write_on_home, write_on_east):
    """Runs write_on_home while east is down, and write_on_east on the promoted east while home is down. Then restarts home."""
    east.kill_process()
    write_on_home()
    home.kill_process()
    east.start_process()
    east.call_api("POST", "/_failover/promote")
    east.wait_until_writable()
    write_on_east()
    home.start_process()

    def is_merged():
        state = east.send_request("GET", "/_failover")[1]
        return state.get("writable") and not state["unreconciled_shards"] and not state["incomplete"]

    wait_until(is_merged, 90, "east has merged the writes of home")


def start_secured_pair(deployment):
    """Returns the secured clusters home and east. East follows every index of home."""
    home, east = deployment.start_node("home", True), deployment.start_node("east", True)
    home.add_seeds(east)
    east.follow_cluster(home)
    home.call_api("PUT", "/probe/_doc/1", {})
    wait_until(lambda: east.search_hits("probe"), 60, "east follows home")
    return home, east


def run_case(scenario):
    """scenario takes a Deployment and returns (is_violated, summary). Exit status: 1 violated, 0 held, 2 setup error."""
    try:
        deployment = Deployment()
        try:
            is_violated, summary = scenario(deployment)
        finally:
            deployment.close()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP ERROR: {error!r}")
        sys.exit(2)
    print(("VIOLATION: " if is_violated else "OK: ") + summary)
    sys.exit(1 if is_violated else 0)
