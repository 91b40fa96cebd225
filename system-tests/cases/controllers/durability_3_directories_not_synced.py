"""durability-3: the directories that hold the Raft log, and a new data_dir, are never fsynced.

The library keeps what was fsynced and nothing else, as POSIX allows: the fsync of a file does not persist its name.
A single node acknowledges events and loses power. It must start again and return them.
In the second run the node creates its data_dir. --control keeps the entries of the Raft directories.
"""
from __future__ import annotations

import argparse
import os

from common import STREAM_TEMPLATE, call_api, count_documents, log_message, wait_until, write_events
from power import TrackedDisk, cut_power, run_case, start_nodes

EVENT_COUNT = 500


def run_scenario(is_data_directory_new: bool, is_control: bool) -> tuple[bool, str]:
    def create_disk(directory: str) -> TrackedDisk:
        disk = TrackedDisk(directory)
        if is_control or is_data_directory_new:
            disk.kept_directories = ("/raft/",)
        if is_control or not is_data_directory_new:
            os.mkdir(disk.root + "/data")
        disk.mark_synced()
        return disk

    with start_nodes(1, create_disk) as (node,):
        call_api(node.port, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
        if len(write_events(node.port, "ev-0", range(EVENT_COUNT))) != EVENT_COUNT:
            raise RuntimeError("the events were not acknowledged")
        cut_power([node])
        log_message("the power loss", node.disk.changes[-8:])
        node.read_new_log()
        node.start()
        wait_until(lambda: not node.is_running() or count_documents(node.port, "ev-0")[0] in (200, 404), 90)
        status, count, _ = count_documents(node.port, "ev-0")
        errors = [line[-200:] for line in node.read_new_log() if "Exception" in line][:1]
        return (status, count) != (200, EVENT_COUNT), f"_count gets status {status} and count {count} of {EVENT_COUNT}; exit status {node.process.poll()} {errors}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    run_case(lambda: run_scenario(False, arguments.control), lambda: run_scenario(True, arguments.control))
