"""Promise: with /metrics scraped as docs/operations.md says, the rules of docs/alerts.yml report a cluster that takes no writes.

Steps: three controllers with authentication. Create a key with `read` for Prometheus. Kill two nodes, and scrape the third.
Expected: with these scrapes as its input, ConvoyNoWritableCluster fires after the kills and not before.
--control scrapes with the admin secret.
"""
from __future__ import annotations
import base64
import http.client
import pathlib
import re
import subprocess
import time

from _alerts import is_firing
from _operations import IS_CONTROL, Deployment, run_case

from common import LAUNCHER, send_request, wait_until


def create_headers(name: str, secret: str) -> dict[str, str]:
    return {"Authorization": "Basic " + base64.b64encode(f"{name}:{secret}".encode()).decode()}


def scrape_writable(port: int, headers: dict[str, str]) -> tuple[int, float | None]:
    """Returns the status of /metrics and the value of convoy_cluster_writable."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    connection.request("GET", "/metrics", headers=headers)
    response = connection.getresponse()
    match = re.search(r"^convoy_cluster_writable\S* (\S+)", response.read().decode(), re.MULTILINE)
    return response.status, float(match[1]) if match else None


def run_steps(deployment: Deployment) -> tuple[bool, str]:
    nodes, secrets = deployment.create_nodes(3, 3), deployment.directory + "/secrets"
    subprocess.run([LAUNCHER, "security", "init", "--dir", secrets, "--cluster", "home",
                    *(f"--node={node.name}=127.0.0.1" for node in nodes)], check=True, stdout=subprocess.DEVNULL)
    admin_headers = create_headers("admin", pathlib.Path(secrets, "admin.secret").read_text().strip())
    for node in nodes:
        node.extra_config["security"] = {"directory": f"{secrets}/home/{node.name}", "http_tls": False}
        node.start()
    port = nodes[0].port
    wait_until(lambda: send_request(port, "GET", "/_failover/writable")[0] == 200, 90, "the cluster takes writes")
    key = send_request(port, "POST", "/_security/api_key", {"name": "prometheus", "indices": [{"names": ["*"], "privileges": ["read"]}]},
                       headers=admin_headers)[1]
    headers = admin_headers if IS_CONTROL else create_headers("prometheus", key["api_key"])
    wait_until(lambda: scrape_writable(port, headers) == (200, 1), 20, "a scrape of the healthy cluster")
    nodes[1].kill()
    nodes[2].kill()
    time.sleep(10)
    scrapes = []
    for _ in range(4):
        scrapes.append(scrape_writable(port, headers))
        time.sleep(2)
    values = " ".join("stale" if value is None else str(value) for _, value in scrapes)
    series = {'convoy_cluster_writable{cluster="home"}': "1 1 1 1 " + values}
    firing = [is_firing("ConvoyNoWritableCluster", series, minute) for minute in (3, 7)]
    return firing != [False, True], f"(status, convoy_cluster_writable) of the survivor: {scrapes}; firing before and after: {firing}"


run_case(run_steps)
