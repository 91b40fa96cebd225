"""Helpers for growing a cluster from one controller to two."""
from __future__ import annotations

import contextlib
import glob
import json
import re
import signal

from common import count_documents, send_request, wait_until
from power import Node, read_bytes

DOCUMENT_COUNT = 200


def write_documents(port: int, index: str) -> int:
    body = "".join('{"index":{"_id":"%d"}}\n{"serial":%d}\n' % (serial, serial) for serial in range(DOCUMENT_COUNT))
    items = send_request(port, "POST", f"/{index}/_bulk?timeout=8s", body, 10)[1].get("items", [])
    return sum(item["index"]["status"] in (200, 201) for item in items)


def restart_with_controllers(node: Node, controllers: list[Node], index: str = "before") -> None:
    entries = json.dumps([{"name": controller.name, "address": f"127.0.0.1:{controller.port + 20}"} for controller in controllers])
    text = re.sub("controllers: .*", "controllers: " + entries, read_bytes(node.directory + "/node.yaml").decode())
    with open(node.directory + "/node.yaml", "w") as file:
        file.write(text)
    node.stop(signal.SIGTERM)
    node.start()
    wait_until(lambda: count_documents(node.port, index, "max_staleness=0")[0] == 200, 90, f"{node.name} has restarted")


def has_joint_entry(node: Node) -> bool:
    """Returns whether the node's Raft log has the entry that changes the members from node-0 to node-0 and node-1."""
    for path in glob.glob(node.data_directory + "/raft/*/current/log_*"):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            if re.search(rb"\n\x06node-[01].{0,12}\n\x06node-[01].{0,12}\x12.\n\x06node-0", file.read(1 << 15), re.DOTALL):
                return True
    return False
