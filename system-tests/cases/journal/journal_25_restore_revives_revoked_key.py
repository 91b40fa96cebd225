"""A restored group member accepts an API key whose revocation a majority of the clusters has acknowledged.

Promise: Requests need an unrevoked credential.
Steps: three regions in a group, with authentication on home. Create a key, back home up, and revoke the key (200). Restore home, and,
as the runbook advises, send mark_restored before it can reach the others. Search with the revoked key for 20 s.
Expected: 401 or 503. Actual: 200 with the documents, although home knows that it was restored.
--control restarts home without the restore.
"""
import base64
import collections
import pathlib
import subprocess
import time

from _journal import IS_CONTROL, save_snapshot

from common import LAUNCHER, call_api, send_request, wait_until
from faults import run_fault_scenario


def check_revoked_key(cluster):
    home, secrets = cluster.get_port("home"), cluster.directory + "/secrets"
    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    key = {"Authorization": "ApiKey " + call_api(home, "POST", "/_security/api_key", {
        "name": "reader", "indices": [{"names": ["orders"], "privileges": ["read"]}]})["encoded"]}
    save_snapshot(cluster, "home")
    call_api(home, "DELETE", "/_security/api_key/reader")
    cluster.run_command("kill", "home-0")
    subprocess.run([LAUNCHER, "security", "init", "--dir", secrets, "--cluster", "home", "--node", "home-0=127.0.0.1"], check=True, capture_output=True)
    with open(cluster.directory + "/home-0/node.yaml", "a") as file:
        file.write(f'security:\n  directory: "{secrets}/home/home-0"\n  transport_tls: false\n  http_tls: false\n')
    admin = {"Authorization": "Basic " + base64.b64encode(b"admin:" + pathlib.Path(secrets, "admin.secret").read_bytes().strip()).decode()}
    if not IS_CONTROL:
        cluster.restore_data("home")
    cluster.run_command("partition", "home", "east")
    cluster.run_command("partition", "home", "west")
    cluster.run_command("start", "home-0", check=False)
    wait_until(lambda: send_request(home, "POST", "/_failover/mark_restored", headers=admin)[0] == 200, 30, "mark_restored")
    if send_request(home, "GET", "/orders/_search")[0] != 401:
        raise RuntimeError("authentication is not enabled on home")
    start, statuses = time.monotonic(), collections.Counter()
    while time.monotonic() - start < 20:
        statuses[send_request(home, "GET", "/orders/_search", headers=key)[0]] += 1
        time.sleep(0.5)
    return bool(statuses[200]), f"statuses of searches with the revoked key: {dict(statuses)}"


run_fault_scenario(check_revoked_key, 3, 1)
