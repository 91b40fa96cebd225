"""A follower with a restricted certificate stops following for good if it holds a write that the new leader has given up.

Promises: A stale copy serves its prefix and rebuilds. One accept_loss clears incomplete.
Steps: home, east, and a partner that may follow orders. Kill east, write a document, and wait until the partner has it. Kill home, start and
promote east, accept the loss, and write another document to east.
Expected: the partner gets that document. Actual: its copy stays stale and incomplete, and every rebuild fails.
--control kills east only after it has the write too.
"""
import base64
import json
import os
import pathlib
import re
import subprocess

from _security import IS_CONTROL, run_secured_scenario

from common import BASE_PORT, LAUNCHER, wait_until

PARTNER_HTTP_PORT, PARTNER_TRANSPORT_PORT = BASE_PORT + 200, BASE_PORT + 201


def start_partner(cluster):
    """The partner's bucket is in the store of east."""
    root = pathlib.Path(cluster.directory)
    subprocess.run([LAUNCHER, "security", "init", "--dir", root / "security", "--cluster", "partner", "--node", "partner-0=127.0.0.1",
                    "--follow", "orders"], check=True, capture_output=True)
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


def check_following(cluster):
    key = "Basic " + base64.b64encode(b"admin:" + pathlib.Path(cluster.directory, "security/partner/admin.secret").read_bytes().strip()).decode()

    def get_document(region, document_id):
        return cluster.send_request(region, "GET", f"/orders/_doc/{document_id}", authorization=key if region == "partner" else None)

    def write_document(document_id, followers):
        cluster.call_api("home", "PUT", f"/orders/_doc/{document_id}", {"serial": document_id})
        wait_until(lambda: all(get_document(region, document_id)[0] == 200 for region in followers), 40, f"{followers} have {document_id}")

    wait_until(lambda: cluster.send_request("partner", "GET", "/_cluster/health", authorization=key)[0] == 200, 60, "the partner is up")
    for region in ("home", "east"):
        seeds = cluster.call_api(region, "GET", "/_cluster/settings?flat_settings=true")["persistent"]
        cluster.call_api("partner", "PUT", "/_cluster/settings", {"persistent": seeds}, key)
    cluster.call_api("partner", "PUT", "/_ccr/auto_follow/all", {"remote_cluster": "home", "leader_index_patterns": ["*"]}, key)
    write_document(1, ["east", "partner"])
    if IS_CONTROL:
        write_document(2, ["east", "partner"])
    cluster.run_command("kill", "east-0")
    if not IS_CONTROL:
        write_document(2, ["partner"])
    cluster.run_command("kill", "home-0")
    cluster.run_command("start", "east-0")
    wait_until(lambda: cluster.send_request("east", "POST", "/_failover/promote")[0] == 200, 60, "east is promoted")
    cluster.call_api("east", "POST", "/_failover/accept_loss")
    cluster.call_api("east", "PUT", "/orders/_doc/3", {"serial": 3})
    waited = wait_until(lambda: get_document("partner", 3)[0] == 200, 25)
    status, response = get_document("partner", 3)
    return waited is None, f"the partner answers a get of the new leader's document with {status} and {response.get('_freshness')}"


def check_restricted_follower(cluster):
    bypass_emulator(cluster)
    partner = start_partner(cluster)
    try:
        return check_following(cluster)
    finally:
        partner.kill()
        partner.wait()


run_secured_scenario(check_restricted_follower, 2)
