#!/usr/bin/env python3
"""Promise: old formats are written until the feature level rises, and no file is deleted until another copy holds its operations.

Steps: in a cluster of CONVOY_PREVIOUS whose store is down, flush 20 documents to a shard without replicas, and restart its node, which
trims the log. Give the copy's directory mode 0000 and upgrade that node, which sets the copy aside. Kill the node, restore the mode, and
return it to CONVOY_PREVIOUS. The control stays on the new release. Under root, no process has the capabilities that override file modes.
Expected: 20 documents.
Actual: the previous release deletes the intact segment file.
"""
import glob
import os
import sys

import common
from common import call_api, count_documents, wait_until
from faults import count_log_lines, run_fault_scenario

IS_CONTROL = "--control" in sys.argv
CURRENT, PREVIOUS = os.environ["CONVOY"], os.environ.get("CONVOY_PREVIOUS", "CONVOY_PREVIOUS is not set")


def check_rollback(cluster):
    port = cluster.get_port("home")
    cluster.run_command("kill", "home-store")
    call_api(port, "PUT", "/parcels", {"settings": {"number_of_replicas": 0}})
    for serial in range(20):
        call_api(port, "PUT", f"/parcels/_doc/{serial}?refresh=true", {"serial": serial})
    call_api(port, "POST", "/parcels/_flush")
    node = call_api(port, "GET", "/_cat/shards/parcels?format=json")[0]["node"]
    (directory,) = glob.glob(cluster.list_nodes(node)[0]["data_dir"] + "/shards/*")
    data_directory = cluster.list_nodes(node)[0]["data_dir"]
    first_log_file = min(glob.glob(data_directory + "/wal/[0-9]*"))
    cluster.run_command("kill", node)
    cluster.run_command("start", node)
    wait_until(lambda: not os.path.exists(first_log_file), 30, "the log is trimmed")
    cluster.run_command("kill", node)
    os.chmod(directory, 0)
    common.LAUNCHER = CURRENT
    cluster.run_command("start", node)
    wait_until(lambda: count_log_lines(cluster, "rebuild_failure") or count_log_lines(cluster, "is retried: java.nio"), 30, "the copy fails")
    cluster.run_command("kill", node)
    os.chmod(directory, 0o700)
    common.LAUNCHER = CURRENT if IS_CONTROL else PREVIOUS
    cluster.run_command("start", node)
    wait_until(lambda: count_documents(port, "parcels", "timeout=1s")[1] == 20, 20)
    count = count_documents(port, "parcels", "timeout=1s")[1]
    files = glob.glob(data_directory + "/**/*.segment", recursive=True)
    return count != 20, f"{count} of 20 documents; {len(files)} segment files on the node"


if os.geteuid() == 0 and "--restricted" not in sys.argv:
    os.execvp("setpriv", ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner", sys.executable, *sys.argv, "--restricted"])
common.LAUNCHER = PREVIOUS
run_fault_scenario(check_rollback, 1, 3)
