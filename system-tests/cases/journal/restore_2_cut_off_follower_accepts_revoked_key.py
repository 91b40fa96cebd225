"""A follower that is cut off accepts an API key whose revocation a majority of the clusters has acknowledged.

Promise: Requests need an unrevoked credential.
Steps: three regions in a group, with authentication on east. Create a key, cut east off, and revoke the key (200). Search on east with it.
Expected: 401 or 503. Actual: 200 with the documents.
--control does not cut east off.
"""
import subprocess

from _journal import IS_CONTROL

from common import LAUNCHER, call_api, send_request, wait_until
from faults import run_fault_scenario


def check_revoked_key(cluster):
    home, east, secrets = cluster.get_port("home"), cluster.get_port("east"), cluster.directory + "/secrets"
    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    key = {"Authorization": "ApiKey " + call_api(home, "POST", "/_security/api_key", {
        "name": "reader", "indices": [{"names": ["orders"], "privileges": ["read"]}]})["encoded"]}
    cluster.run_command("kill", "east-0")
    subprocess.run([LAUNCHER, "security", "init", "--dir", secrets, "--cluster", "east", "--node", "east-0=127.0.0.1"], check=True, capture_output=True)
    with open(cluster.directory + "/east-0/node.yaml", "a") as file:
        file.write(f'security:\n  directory: "{secrets}/east/east-0"\n  transport_tls: false\n  http_tls: false\n')
    cluster.run_command("start", "east-0", check=False)

    def search(headers):
        return send_request(east, "GET", "/orders/_search", headers=headers)[0]
    wait_until(lambda: search(key) == 200 and search(None) == 401, 60, "east accepts only the key")
    if not IS_CONTROL:
        cluster.run_command("partition", "east", "home")
        cluster.run_command("partition", "east", "west")
    call_api(home, "DELETE", "/_security/api_key/reader")
    wait_until(lambda: search(key) == 401, 20)
    status = search(key)
    return status == 200, f"the search with the revoked key got {status}"


run_fault_scenario(check_revoked_key, 3, 1)
