"""Three regions of one node in a failover group, with TLS and authentication."""
import base64
import http.client
import json
import os
import pathlib
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import traceback

from common import BASE_PORT, LAUNCHER, Cluster

IS_CONTROL = "--control" in sys.argv
REGIONS = ("home", "east", "west")


class SecuredCluster(Cluster):
    def start_regions(self):
        """`convoy local` enables security if the cluster's directory has a subdirectory of that name."""
        secrets = pathlib.Path(self.directory, "security")
        for region in REGIONS:
            subprocess.run([LAUNCHER, "security", "init", "--dir", secrets, "--cluster", region, "--node", f"{region}-0=127.0.0.1"],
                           check=True, capture_output=True)
        self.tls_context = ssl.create_default_context(cafile=secrets / "ca.crt")
        self.admin_authorization = "Basic " + base64.b64encode(b"admin:" + (secrets / "admin.secret").read_bytes().strip()).decode()
        self.run_command("up", "--regions", "3", "--nodes", "1", "--base-port", str(BASE_PORT))
        self.ports = {region: self.get_port(region) for region in REGIONS}

    def send_request(self, region, method, path, body=None, authorization=None):
        """Returns (status, parsed body), with status 0 after a connection error. authorization defaults to the admin key."""
        connection = http.client.HTTPSConnection("127.0.0.1", self.ports[region], timeout=30, context=self.tls_context)
        try:
            connection.request(method, path, body and json.dumps(body),
                               {"Content-Type": "application/json", "Authorization": authorization or self.admin_authorization})
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "{}")
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            connection.close()

    def call_api(self, region, method, path, body=None, authorization=None):
        status, response = self.send_request(region, method, path, body, authorization)
        if not 200 <= status < 300:
            raise RuntimeError(f"{method} {path} in {region}: status {status}: {json.dumps(response)[:300]}")
        return response

    def create_key(self, region, name):
        """Returns the Authorization header of a new key that may read and write the index orders."""
        return "ApiKey " + self.call_api(region, "POST", "/_security/api_key", {
            "name": name, "indices": [{"names": ["orders"], "privileges": ["read", "write"]}]})["encoded"]

    def is_writable(self, region):
        return self.send_request(region, "GET", "/_failover/writable")[0] == 200


def run_secured_scenario(scenario):
    """As common.run_scenario, with a SecuredCluster. Any exception gives exit status 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = SecuredCluster(tempfile.mkdtemp(prefix="convoy-repro-", dir=os.environ.get("CLUSTER_PARENT")))
    try:
        cluster.start_regions()
        is_violated, summary = scenario(cluster)
    except Exception as error:
        if not isinstance(error, RuntimeError):
            traceback.print_exc()
        print("SETUP ERROR:", error)
        sys.exit(2)
    finally:
        cluster.run_command("down", check=False)
        if not os.environ.get("KEEP_DATA"):
            shutil.rmtree(cluster.directory, ignore_errors=True)
    print(("VIOLATION: " if is_violated else "OK: ") + summary)
    sys.exit(1 if is_violated else 0)
