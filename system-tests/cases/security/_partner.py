"""Home, east, and a cluster named partner, whose certificate lets it follow orders*."""
import base64
import json
import os
import pathlib
import re
import subprocess

from _security import run_secured_scenario

from common import BASE_PORT, LAUNCHER, wait_until

PARTNER_HTTP_PORT, PARTNER_TRANSPORT_PORT = BASE_PORT + 200, BASE_PORT + 201


def start_partner(cluster):
    """The partner's bucket is in the store of east."""
    root = pathlib.Path(cluster.directory)
    subprocess.run([LAUNCHER, "security", "init", "--dir", root / "security", "--cluster", "partner", "--node", "partner-0=127.0.0.1",
                    "--follow", "orders*"], check=True, capture_output=True)
    stores = {region["name"]: region["store"] for region in json.loads((root / "cluster.json").read_text())["regions"]}
    pathlib.Path(stores["east"]["data_dir"], "partner").mkdir()
    store_settings = {name: {"endpoint": store["url"], "region": "us-east-1", "bucket": "convoy", "access_key": "local-access-key",
                             "secret_key": "local-secret-key"} for name, store in stores.items()}
    (root / "partner.yaml").write_text(json.dumps({
        "cluster_name": "partner", "node_name": "partner-0", "data_dir": str(root / "partner-data"),
        "http": {"port": PARTNER_HTTP_PORT}, "transport": {"port": PARTNER_TRANSPORT_PORT},
        "security": {"directory": str(root / "security/partner/partner-0")},
        "object_store": {**store_settings["east"], "bucket": "partner"}, "remote_stores": store_settings}))
    cluster.ports["partner"] = PARTNER_HTTP_PORT
    with open(root / "partner.log", "w") as log:
        return subprocess.Popen([LAUNCHER, "node", "--config", root / "partner.yaml"], stdout=log, stderr=log,
                                env={**os.environ, "CONVOY_JAVA_OPTS": "-Xmx900m"})


def bypass_emulator(cluster):
    """The emulator connects only to the cluster's own nodes, and a leader must also reach the partner."""
    for node_name in ("home-0", "east-0"):
        config = pathlib.Path(cluster.directory, node_name, "node.yaml")
        config.write_text(re.sub(r"socks_proxy:.*\n", "", config.read_text()))
    cluster.run_command("down")
    cluster.run_command("up")


def follow_home(cluster, key):
    for region in ("home", "east"):
        seeds = cluster.call_api(region, "GET", "/_cluster/settings?flat_settings=true")["persistent"]
        cluster.call_api("partner", "PUT", "/_cluster/settings", {"persistent": seeds}, key)
    cluster.call_api("partner", "PUT", "/_ccr/auto_follow/all", {"remote_cluster": "home", "leader_index_patterns": ["*"]}, key)


def run_partner_scenario(scenario):
    """Calls scenario with the cluster and the Authorization header of the partner's admin secret."""
    def run_with_partner(cluster):
        bypass_emulator(cluster)
        partner = start_partner(cluster)
        try:
            secret = pathlib.Path(cluster.directory, "security/partner/admin.secret").read_bytes().strip()
            key = "Basic " + base64.b64encode(b"admin:" + secret).decode()
            wait_until(lambda: cluster.send_request("partner", "GET", "/_cluster/health", authorization=key)[0] == 200, 60, "the partner is up")
            return scenario(cluster, key)
        finally:
            partner.kill()
            partner.wait()

    run_secured_scenario(run_with_partner, 2)
