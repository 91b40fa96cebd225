#!/usr/bin/env python3
"""Promise: a sole voter is salvaged at once if nothing is missing, and accept_data_loss starts a shard.

Steps: flush 20 documents to the store, write 5 more, and kill the node. Give the copy's directory mode 0000, and start the node.
The control deletes the directory instead. Under root, the cluster runs without the capabilities that override file modes.
Expected: the shard starts from the stored commit and the saved log, with 25 documents.
Actual: every salvage fails, also after _repair and accept_data_loss.
"""
import glob
import os
import shutil
import sys

from common import call_api, count_documents, log_message, send_request, wait_until
from faults import count_log_lines, run_fault_scenario

IS_CONTROL = "--control" in sys.argv
DOCUMENT_COUNT = 25


def check_salvage(cluster):
    port = cluster.get_port("home")
    for serial in range(DOCUMENT_COUNT):
        call_api(port, "PUT", f"/parcels/_doc/{serial}?refresh=true", {"serial": serial})
        if serial == 19:
            call_api(port, "POST", "/parcels/_flush")
    cluster.run_command("kill", "home-0")
    (directory,) = glob.glob(cluster.list_nodes()[0]["data_dir"] + "/shards/*")
    if IS_CONTROL:
        shutil.rmtree(directory)
    else:
        os.chmod(directory, 0)

    def has_documents():
        return count_documents(port, "parcels", "timeout=1s")[1] == DOCUMENT_COUNT

    try:
        cluster.run_command("start", "home-0")
        if wait_until(has_documents, 30):
            return False, f"all {DOCUMENT_COUNT} documents are readable"
        call_api(port, "POST", "/parcels/_repair?shard=0&accept_data_loss=true")
        wait_until(has_documents, 30)
        log_message(send_request(port, "GET", "/_cluster/health")[1].get("problems"))
        return True, (f"no salvage; after accept_data_loss {count_documents(port, 'parcels', 'timeout=1s')}; "
                      f"{count_log_lines(cluster, 'rebuild_failure')} failed rebuilds")
    finally:
        if os.path.isdir(directory):
            os.chmod(directory, 0o700)


if os.geteuid() == 0 and "--restricted" not in sys.argv:
    os.execvp("setpriv", ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner", sys.executable, *sys.argv, "--restricted"])
run_fault_scenario(check_salvage, 1, 1)
