#!/usr/bin/env python3
"""Promise: only damage sets a copy aside.

Steps: flush the only copy of a shard. The background check's reads of its file then fail with ETIMEDOUT, as on a network volume, and
later succeed again.
Expected: the copy stays in service.
Actual: it is set aside as damaged.
"""
import errno
import glob
import time

from _journal import index_documents
from _read_errors import run_with_read_errors, set_read_error

from common import Cluster, call_api, count_documents, wait_until
from faults import count_log_lines


def check_timeout(cluster: Cluster) -> tuple[bool, str]:
    port = cluster.get_port("home")
    index_documents(port, "accounts", {serial: {"serial": serial} for serial in range(200)}, "refresh=true")
    call_api(port, "POST", "/accounts/_flush")
    (path,) = glob.glob(cluster.list_nodes()[0]["data_dir"] + "/shards/*/0-*.segment")
    set_read_error(cluster, path, errno.ETIMEDOUT)
    wait_until(lambda: count_log_lines(cluster, "read shim"), 60, "a read of the file fails")
    time.sleep(3)
    if count_log_lines(cluster, "damage of shard"):
        return True, "the node reported damage"
    set_read_error(cluster, path, 0)
    count = count_documents(port, "accounts")[1]
    return count != 200, f"the node reported no damage, and counts {count} of 200 documents"


run_with_read_errors(check_timeout)
