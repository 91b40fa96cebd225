"""Generates certificates, starts each machine's server, and connects the regions."""

from __future__ import annotations

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from client import Client
from inventory import Fleet, Machine

BUCKET = "convoy"
STORE_ACCESS_KEY = "convoy"
STORE_SECRET_KEY = "convoy-secret"
STARTUP_TIMEOUT_SECONDS = 180
MIN_GROUP_SIZE = 3


def generate_certificates(fleet: Fleet) -> None:
    for region in fleet.regions:
        nodes = [f"--node={fleet.get_node_name(node)}={node.host}" for node in fleet.list_nodes(region)]
        subprocess.run([fleet.convoy, "security", "init", "--dir", fleet.secrets, "--cluster", region, *nodes], check=True, stdout=sys.stderr)


def build_node_configuration(fleet: Fleet, node: Machine, bind_host: str, data_directory: Path) -> dict[str, object]:
    stores = {
        region: {
            "endpoint": fleet.select_store_url(region, node),
            "region": "us-east-1",
            "bucket": BUCKET,
            "access_key": STORE_ACCESS_KEY,
            "secret_key": STORE_SECRET_KEY,
        }
        for region in fleet.regions
    }
    name = fleet.get_node_name(node)
    return {
        "cluster_name": node.region,
        "node_name": name,
        "zone": fleet.get_zone(node),
        "data_dir": str(data_directory / "convoy"),
        "holds_data": node.role == "data",
        "http": {"host": bind_host, "port": fleet.base_port, "advertised_address": fleet.get_http_address(node)},
        "transport": {"host": bind_host, "port": fleet.base_port + 1, "advertised_address": fleet.get_transport_address(node)},
        "security": {"directory": str(fleet.secrets / node.region / name)},
        "controllers": [
            {"name": fleet.get_node_name(controller), "address": fleet.get_transport_address(controller)}
            for controller in fleet.list_controllers(node.region)
        ],
        "object_store": stores.pop(node.region),
        "remote_stores": stores,
    }


def start_node(fleet: Fleet, node: Machine, bind_host: str, data_directory: Path, log_directory: Path, java_options: str) -> None:
    configuration_path = log_directory / "node.yaml"
    configuration_path.write_text(json.dumps(build_node_configuration(fleet, node, bind_host, data_directory), indent=1))
    java_options += f" -Xlog:async -Xlog:gc,safepoint:file={log_directory}/gc.log:timemillis"
    start_server([str(fleet.convoy), "node", "--config", str(configuration_path)], {"CONVOY_JAVA_OPTS": java_options}, log_directory)


def start_store(fleet: Fleet, store: Machine, bind_host: str, data_directory: Path, log_directory: Path) -> None:
    """The store machines of a region stripe each object without parity, and must use the same `data_directory`."""
    (data_directory / BUCKET).mkdir(parents=True, exist_ok=True)
    environment = {"MINIO_ROOT_USER": STORE_ACCESS_KEY, "MINIO_ROOT_PASSWORD": STORE_SECRET_KEY, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    drives = [f"{url}{data_directory}" for url in fleet.list_store_urls(store.region)]
    if len(drives) == 1:
        drives = [str(data_directory)]
    # MINIO_CI_CD permits drives on the root file system.
    environment |= {"MINIO_STORAGE_CLASS_STANDARD": "EC:0", "MINIO_CI_CD": "on"}
    command = [str(fleet.directory / "minio"), "server", "--address", f"{bind_host}:{fleet.store_port}", *drives]
    start_server(command, environment, log_directory)


def start_server(command: list[str], environment: dict[str, str], log_directory: Path) -> None:
    with (log_directory / "server.log").open("a") as log:
        process = subprocess.Popen(command, env=os.environ | environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    (log_directory / "process.pid").write_text(str(process.pid))


def connect_regions(fleet: Fleet) -> None:
    """Waits for all nodes, and makes the other regions follow the first. Three regions form a failover group."""
    client = Client(fleet)
    controllers = {region: fleet.list_controllers(region) for region in fleet.regions}
    for region in fleet.regions:
        wait_for_nodes(client, controllers[region][0], len(fleet.list_nodes(region)))
        seeds = {
            f"cluster.remote.{remote}.seeds": [fleet.get_transport_address(seed) for seed in controllers[remote]]
            for remote in fleet.regions
            if remote != region
        }
        client.send_json(controllers[region][0], "PUT", "/_cluster/settings", {"persistent": seeds})
    for region in fleet.regions[1:]:
        pattern = {"remote_cluster": fleet.regions[0], "leader_index_patterns": ["*"]}
        client.send_json(controllers[region][0], "PUT", "/_ccr/auto_follow/all", pattern)
    for region in fleet.regions if len(fleet.regions) >= MIN_GROUP_SIZE else []:
        client.send_json(controllers[region][0], "PUT", "/_failover/group", {"clusters": fleet.regions})


def wait_for_nodes(client: Client, controller: Machine, node_count: int) -> None:
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while True:
        try:
            client.send_json(controller, "GET", f"/_cluster/health?wait_for_nodes={node_count}&timeout=10s")
            return
        except OSError as error:
            if time.monotonic() > deadline:
                raise SystemExit(f"{controller.region} lacks some of its {node_count} nodes after {STARTUP_TIMEOUT_SECONDS} s: {error}") from error
            time.sleep(1)
