"""durability-4: a controller commits a Raft entry that it finds in the page cache after a kill, without an fsync.

A single node is killed between the write and the fsync of an entry. It restarts, applies the entry, and acknowledges further requests.
Then it loses power. It must start again with everything that it acknowledged. --disk xfs or ext4 needs root.
--control syncs the file system between the kill and the restart.
"""
from __future__ import annotations

import argparse
import glob
import os
import threading

from common import STREAM_TEMPLATE, call_api, count_documents, log_message, send_request, wait_until, write_events
from power import DISK_KINDS, create_disk, cut_power, enter_mount_namespace, read_bytes, run_case, start_nodes

EVENT_COUNT = 500


def run_scenario(options: argparse.Namespace) -> tuple[bool, str]:
    with start_nodes(1, lambda directory: create_disk(directory, options.disk)) as (node,):
        def list_log_lengths() -> dict[str, int]:
            return {os.path.basename(path): len(read_bytes(path).rstrip(b"\0")) for path in sorted(glob.glob(node.data_directory + "/raft/*/current/log_*"))}

        call_api(node.port, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
        node.set_fault("hang", "fsync", 0, "log_inprogress")
        template = {"template": {}}
        threading.Thread(target=send_request, args=(node.port, "PUT", "/_component_template/pending", template), daemon=True).start()
        wait_until(node.is_hanging, 30, "the node has written an entry")
        node.stop()
        node.clear_fault()
        if options.control:
            node.disk.mark_synced()
        node.start()
        wait_until(lambda: send_request(node.port, "PUT", "/_data_stream/ev-0")[0] == 200, 90, "the node has restarted")
        if len(write_events(node.port, "ev-0", range(EVENT_COUNT))) != EVENT_COUNT:
            raise RuntimeError("the events were not acknowledged")
        before = list_log_lengths()
        cut_power([node])
        log_message("bytes in the Raft log before the power loss:", before, "and after it:", list_log_lengths())
        node.read_new_log()
        node.start()
        wait_until(lambda: not node.is_running() or count_documents(node.port, "ev-0")[0] in (200, 404), 90)
        status, count, _ = count_documents(node.port, "ev-0")
        error = "" if node.is_running() else f"; the node exits with status {node.process.poll()}: {node.read_new_log()[-1][-200:]}"
        return (status, count) != (200, EVENT_COUNT), f"_count gets status {status} and count {count} of {EVENT_COUNT}{error}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk", choices=DISK_KINDS, default="tracked")
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    if arguments.disk != "tracked":
        enter_mount_namespace()
    run_case(lambda: run_scenario(arguments))
