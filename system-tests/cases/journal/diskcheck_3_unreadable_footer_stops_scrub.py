#!/usr/bin/env python3
"""Promise: a background thread reads all segment files, and an unreadable sector counts as damage.

Steps: flush two segments. A preloaded library then answers EIO to each pread of the last sector of the first file, and one bit of the
second file is flipped. The control only flips the bit.
Expected: the node reports the damage within a few passes of the background check.
Actual: every pass ends at the first file with a warning, and health stays green.
"""
import errno
import glob
import random

from _journal import IS_CONTROL, damage_value, generate_value, index_documents
from _read_errors import run_with_read_errors, set_read_error

from common import call_api, wait_until
from faults import count_log_lines, get_health


def check_scrub(cluster):
    port, generator = cluster.get_port("home"), random.Random(1)
    for batch in range(2):
        documents = {batch * 200 + item: {"note": generate_value(generator)} for item in range(200)}
        index_documents(port, "accounts", documents, "refresh=true")
        call_api(port, "POST", "/accounts/_flush")
    (first_file,) = glob.glob(cluster.list_nodes()[0]["data_dir"] + "/shards/*/0-*.segment")
    if not IS_CONTROL:
        set_read_error(cluster, first_file, errno.EIO)
    damage_value(cluster, "home-0", documents[300]["note"])
    if wait_until(lambda: count_log_lines(cluster, "damage of shard"), 45):
        return False, "the node reported the damage"
    return True, f"no damage report after 45 s; health is {get_health(port)}"


run_with_read_errors(check_scrub)
