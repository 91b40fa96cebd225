"""Stores and deletes random markers, and searches the files of all nodes and stores for the deleted ones."""
from __future__ import annotations

import random
import string
import subprocess
import time

from clients import Recorder
from common import wait_until

ERASURE_TIMEOUT_SECONDS = 180


def find_markers(directory: str, markers: list[str]) -> list[str]:
    """Returns PATH:MARKER for each of `markers` under `directory`, apart from logs and backups."""
    if not markers:
        return []
    result = subprocess.run(["grep", "-roaF", "--exclude=output.log", "--exclude-dir=*-backup", "-f", "-", "."], input="\n".join(markers),
                            capture_output=True, text=True, cwd=directory)
    return sorted(set(result.stdout.splitlines()))


class ErasureWorkload:
    def __init__(self, recorder: Recorder) -> None:
        self.recorder = recorder
        self.live_markers: list[str] = []
        self.deleted_markers: list[str] = []

    def write_marker(self, keep_probability: float = 0.3) -> None:
        recorder, marker = self.recorder, "".join(random.choices(string.ascii_letters + string.digits, k=16))
        path = f"/doc-secrets/_doc/k{next(recorder.serials)}?timeout=3s"
        with recorder.begin_write():
            if recorder.send_request(recorder.select_node(), "PUT", path, {"marker": random.choice(string.ascii_letters) * 8 + marker})[0]["status"] == 201:
                if random.random() < keep_probability:
                    self.live_markers.append(marker)
                elif recorder.send_request(recorder.select_node(), "DELETE", path)[0]["status"] == 200:
                    self.deleted_markers.append(marker)
        time.sleep(2)

    def scan_files(self, directory: str, regions: list[str]) -> None:
        def list_pending_reports() -> list[object]:
            reports = [self.recorder.send_request(self.recorder.select_node(region), "GET", "/doc-secrets/_erasure")[1] for region in regions]
            return [report for report in reports if report.get("pending") is not False]

        start = time.monotonic()
        is_pending = wait_until(lambda: not list_pending_reports(), ERASURE_TIMEOUT_SECONDS) is None
        # Sealed files are compressed, so the scan sees only logs and unsealed segments. A new marker shows that it works.
        self.write_marker(keep_probability=1)
        self.recorder.add_entry("erasure", start=start, end=time.monotonic(), pending=list_pending_reports() if is_pending else [],
                                erased_count=len(self.deleted_markers), remaining=find_markers(directory, self.deleted_markers),
                                live_count=len({line.rsplit(":", 1)[1] for line in find_markers(directory, self.live_markers)}))
