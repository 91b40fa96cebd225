"""Home leads and east follows, without a group. West follows orders* with a restricted certificate. Only the transport uses TLS."""
import pathlib
import subprocess
import sys
from typing import Any

from common import LAUNCHER, Cluster, call_api, send_request, wait_until

IS_CONTROL = "--control" in sys.argv
REGIONS = ("home", "east", "west")
TIMEOUT_SECONDS = 90


def restrict_west(cluster: Cluster, followers: tuple[str, ...] = ("east", "west")) -> dict[str, int]:
    """Starts home and followers again, empty and with certificates. Returns the HTTP port of each region."""
    ports = {region: cluster.get_port(region) for region in REGIONS}
    seeds = {name: value for region in ("home", "east")
             for name, value in call_api(ports[region], "GET", "/_cluster/settings?flat_settings=true")["persistent"].items()
             if name.endswith(".seeds") and name.split(".")[2] in {"home", *followers} - {"west"}}
    secrets = pathlib.Path(cluster.directory, "secrets")
    for region in REGIONS:
        cluster.run_command("kill", region)
        cluster.erase_data(region)
    for region in ("home", *followers):
        names = [node["name"] for node in cluster.list_nodes(region)]
        subprocess.run([LAUNCHER, "security", "init", "--dir", secrets, "--cluster", region, *(f"--node={name}=127.0.0.1" for name in names),
                        *(["--follow", "orders*"] if region == "west" else [])], check=True, capture_output=True)
        for name in names:
            with open(pathlib.Path(cluster.directory, name, "node.yaml"), "a") as config:
                config.write(f"security:\n  directory: {secrets / region / name}\n  http_tls: false\n  authentication: false\n")
        cluster.run_command("start", region)
        retry_request(ports[region], "PUT", "/_cluster/settings", {"persistent": seeds})
    for region in followers:
        retry_request(ports[region], "PUT", "/_ccr/auto_follow/all", {"remote_cluster": "home", "leader_index_patterns": ["*"]})
    return ports


def retry_request(port: int, method: str, path: str, body: Any = None) -> None:
    wait_until(lambda: send_request(port, method, path, body, timeout=60)[0] in (200, 201), TIMEOUT_SECONDS, f"{method} {path} on port {port}")


def search_ids(port: int, target: str, parameters: str = "") -> tuple[int, list[str]]:
    """Returns the status and the sorted INDEX/ID of the hits."""
    status, response = send_request(port, "GET", f"/{target}/_search?size=1000&{parameters}")
    return status, sorted(f"{hit['_index']}/{hit['_id']}" for hit in response.get("hits", {}).get("hits", []))
