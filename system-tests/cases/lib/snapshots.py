"""Helpers for the cases of undelete and snapshot repositories."""
from __future__ import annotations

import json
import random
import re
from typing import Any

from common import Cluster, call_api, send_request


def register_repository(cluster: Cluster, region: str, name: str = "backups") -> None:
    """Registers a repository in the bucket of the region's own store, whose static credentials and endpoint the nodes have."""
    with open(f"{cluster.directory}/{region}-0/node.yaml") as file:
        bucket = re.search(r"object_store:.*?bucket\"?: *[\"']?([\w.-]+)", file.read(), re.DOTALL)
    if bucket is None:
        raise RuntimeError(f"the configuration of {region}-0 names no bucket")
    call_api(cluster.get_port(region), "PUT", f"/_snapshot/{name}", {"type": "s3", "settings": {"bucket": bucket[1], "base_path": name}})


def restore_target(port: int, repository: str, snapshot: str, new_name: str | None = None, **options: Any) -> None:
    """Returns once every restored shard has a started copy."""
    renaming = {"rename_pattern": ".+", "rename_replacement": new_name} if new_name else {}
    call_api(port, "POST", f"/_snapshot/{repository}/{snapshot}/_restore?wait_for_completion=true", {**renaming, **options})


def read_hits(port: int, target: str, parameters: str = "max_staleness=0") -> list[tuple[str, str]] | None:
    """Returns the sorted ids and sources of at most 10,000 documents, or None if the search fails."""
    status, response = send_request(port, "GET", f"/{target}/_search?size=10000&{parameters}")
    if status != 200 or response["_shards"]["failed"]:
        return None
    return sorted((hit["_id"], json.dumps(hit["_source"], sort_keys=True)) for hit in response["hits"]["hits"])


def count_uploaded_bytes(cluster: Cluster) -> int:
    """Returns the bytes that have reached home's store."""
    emulator_port = int(cluster.read_manifest()["emulator"]["url"].rsplit(":", 1)[1])
    return sum(link["bytes"] for link in call_api(emulator_port, "GET", "/traffic")["links"] if link["destination"] == "home-store")


def store_large_index(port: int) -> None:
    """Creates the index `orders`, whose stored commit has one chunk of 1 MB."""
    call_api(port, "PUT", "/orders", {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}})
    call_api(port, "POST", "/orders/_bulk", "".join('{"create":{}}\n{"note":"%s"}\n' % random.randbytes(5000).hex() for _ in range(200)))
    call_api(port, "POST", "/orders/_flush")


def remove_object_store(cluster: Cluster) -> None:
    cluster.run_command("down")
    for node in cluster.list_nodes():
        path = f"{cluster.directory}/{node['name']}/node.yaml"
        with open(path) as file:
            text = re.sub(r"(?m)^(object_store|remote_stores):.*\n(?:  .*\n)*", "", file.read())
        with open(path, "w") as file:
            file.write(text)
    cluster.run_command("up")
