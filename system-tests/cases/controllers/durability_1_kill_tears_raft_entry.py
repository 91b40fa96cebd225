"""durability-1, without any disk fault: SIGKILL during the write of a Raft entry keeps a single node from ever starting again.

Linux ends a write of several pages early when the process is killed. The script watches the end of the Raft log, and kills the node as soon as
a large entry begins to appear. It depends on timing, and makes up to eight attempts. --control kills the node once the entry is complete.
"""
from __future__ import annotations

import argparse
import glob
import os
import random
import subprocess

from common import STREAM_TEMPLATE, call_api, count_documents, log_message, send_request, wait_until, write_events
from power import Node, PlainDisk, compile_source, read_bytes, run_case, start_nodes

EVENT_COUNT, ATTEMPT_COUNT = 500, 8
WATCHER_SOURCE = r"""
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int main(int count, char **arguments) {
  int log = open(arguments[1], O_RDONLY);
  for (long value = 0, deadline = time(0) + 20; !value && time(0) < deadline;) pread(log, &value, sizeof value, atol(arguments[2]));
  if (atol(arguments[4])) usleep(atol(arguments[4]));
  return kill(atoi(arguments[3]), SIGKILL);
}
"""


def kill_during_entry(node: Node, watcher: str, delay_microseconds: int) -> None:
    path = glob.glob(node.data_directory + "/raft/*/current/log_inprogress_*")[0]
    offset = len(read_bytes(path).rstrip(b"\0")) + 8192
    # The kernel then writes in small pages, as it does for a log that has left the page cache.
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    process = subprocess.Popen([watcher, path, str(offset), str(node.process.pid), str(delay_microseconds)])
    send_request(node.port, "PUT", "/_component_template/large", {"template": {}, "_meta": {"text": random.randbytes(450_000).hex()}})
    process.wait()
    node.stop()
    log_message("the log has", len(read_bytes(path).rstrip(b"\0")) - offset + 8192, "bytes of the entry")


def run_scenario(is_control: bool) -> tuple[bool, str]:
    with start_nodes(1, PlainDisk, environment={"LD_PRELOAD": ""}) as (node,):
        watcher = node.directory + "/watcher"
        with open(watcher + ".c", "w") as file:
            file.write(WATCHER_SOURCE)
        compile_source(watcher + ".c", watcher)
        call_api(node.port, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
        if len(write_events(node.port, "ev-0", range(EVENT_COUNT))) != EVENT_COUNT:
            raise RuntimeError("the events were not acknowledged")
        for attempt in range(1, 3 if is_control else ATTEMPT_COUNT + 1):
            kill_during_entry(node, watcher, 500_000 if is_control else 0)
            for _ in range(2):
                node.read_new_log()
                node.start()
                wait_until(lambda: not node.is_running() or count_documents(node.port, "ev-0")[:2] == (200, EVENT_COUNT), 90, "the node starts or exits")
                if node.is_running():
                    break
            else:
                return True, f"after SIGKILL number {attempt} every start exits with status {node.process.poll()}: {node.read_new_log()[-1][-330:]}"
        return False, f"the node restarted with all {EVENT_COUNT} events after each of {attempt} kills"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    run_case(lambda: run_scenario(parser.parse_args().control))
