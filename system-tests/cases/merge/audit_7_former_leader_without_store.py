"""Without an object store, a former leader never follows an index again in which it had a tail.

Promise: A returning leader hands over its tail and follows, and needs no configuration.
Steps: two regions without object_store, which is the default. Cut home off, write a document, and kill it. Promote east, write another
document, and start home.
Expected: home has all three documents. Actual: east has them, but home stays stale with two, and every rebuild fails.
--control keeps the stores.
"""
import pathlib
import re
import sys

from common import call_api, count_documents, wait_until
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def check_former_leader(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    if not IS_CONTROL:
        for node_name in ("home-0", "east-0"):
            config = pathlib.Path(cluster.directory, node_name, "node.yaml")
            config.write_text(re.sub(r"(object_store|remote_stores):\n(  .*\n)+", "", config.read_text()))
        cluster.run_command("down")
        cluster.run_command("up")
    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_until(lambda: count_documents(east, "orders")[1] == 1, 30, "east has the first document")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_doc/2", {"serial": 2})
    cluster.run_command("kill", "home-0")
    cluster.run_command("heal")
    call_api(east, "POST", "/_failover/promote")
    call_api(east, "PUT", "/orders/_doc/3", {"serial": 3})
    cluster.run_command("start", "home-0")
    wait_until(lambda: count_documents(east, "orders")[1] == 3, 40, "east has merged the tail")
    waited = wait_until(lambda: count_documents(home, "orders", "max_staleness=2s")[1] == 3, 25)
    return waited is None, f"(status, count, freshness) on home: {count_documents(home, 'orders')}"


run_fault_scenario(check_former_leader, 2, 1)
