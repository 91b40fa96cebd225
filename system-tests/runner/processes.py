"""Tracks the processes of jobs. Nodes outlive their parents, so they are recognized by an inherited environment variable."""
import collections
import contextlib
import os
import pathlib
import signal
import uuid
from typing import Iterator, Optional

MARKER_VARIABLE = "CONVOY_TEST_JOB"


class ProcessTracker:
    """Samples CPU time and memory. Finds no processes without /proc."""

    def __init__(self) -> None:
        self.marker_prefix = f"{uuid.uuid4()}/"
        self.cpu_seconds_by_pid: dict[str, dict[int, float]] = collections.defaultdict(dict)
        self.peak_memory_mib: dict[str, float] = collections.defaultdict(float)

    def create_environment(self, job_name: str) -> dict[str, str]:
        return {**os.environ, MARKER_VARIABLE: self.marker_prefix + job_name}

    def list_processes(self) -> Iterator[tuple[int, str]]:
        """Yields the pid and job name of each process that this runner's jobs have started."""
        marker = f"{MARKER_VARIABLE}={self.marker_prefix}".encode()
        for directory in pathlib.Path("/proc").glob("[0-9]*"):
            try:
                _, found, remainder = (directory / "environ").read_bytes().partition(marker)
            except OSError:
                continue
            if found:
                yield int(directory.name), remainder.split(b"\0")[0].decode()

    def sample_usage(self) -> None:
        memory_mib: dict[str, float] = collections.defaultdict(float)
        for pid, job_name in self.list_processes():
            with contextlib.suppress(OSError):
                user_ticks, system_ticks = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
                resident_pages, shared_pages = pathlib.Path(f"/proc/{pid}/statm").read_text().split()[1:3]
                self.cpu_seconds_by_pid[job_name][pid] = (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")
                memory_mib[job_name] += (int(resident_pages) - int(shared_pages)) * os.sysconf("SC_PAGE_SIZE") / 2**20
        for job_name, value in memory_mib.items():
            self.peak_memory_mib[job_name] = max(self.peak_memory_mib[job_name], value)

    def get_cpu_seconds(self, job_name: str) -> float:
        return sum(self.cpu_seconds_by_pid[job_name].values())

    def kill_processes(self, job_name: Optional[str] = None) -> None:
        """Kills the processes of one job, or by default of all."""
        for pid, owner in self.list_processes():
            if job_name in (None, owner):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
