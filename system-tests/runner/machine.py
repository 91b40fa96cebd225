"""The cores, memory and ports that the runner may use."""
import contextlib
import os
import pathlib
import socket
from typing import Optional

PORTS_PER_JOB = 300
PORT_BLOCK_COUNT = 33


def list_cores() -> set[int]:
    return os.sched_getaffinity(0) if hasattr(os, "sched_getaffinity") else set(range(os.cpu_count() or 1))


def read_cgroup_limit(file_name: str) -> list[int]:
    """Returns no values if there is no limit."""
    try:
        return [int(value) for value in pathlib.Path("/sys/fs/cgroup", file_name).read_text().split()]
    except (OSError, ValueError):
        return []


def count_cores() -> float:
    quota = read_cgroup_limit("cpu.max")
    return min(len(list_cores()), quota[0] / quota[1]) if quota else len(list_cores())


def get_memory_mib() -> float:
    return min([os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES"), *read_cgroup_limit("memory.max")]) / 2**20


class CpuMeter:
    """Measures the utilization of the runner's cores by all processes of normal priority. Gives 0 without /proc."""

    def __init__(self) -> None:
        self.core_names = {f"cpu{core}" for core in list_cores()}
        self.busy_ticks = self.total_ticks = 0

    def measure_utilization(self) -> float:
        """Covers the time since the last call."""
        busy_ticks = total_ticks = 0
        with contextlib.suppress(OSError):
            for name, *values in map(str.split, pathlib.Path("/proc/stat").read_text().splitlines()):
                if name in self.core_names:
                    ticks = [int(value) for value in values[:8]]
                    nice_ticks, idle_ticks, io_wait_ticks = ticks[1], ticks[3], ticks[4]
                    total_ticks += sum(ticks)
                    busy_ticks += sum(ticks) - nice_ticks - idle_ticks - io_wait_ticks
        utilization = (busy_ticks - self.busy_ticks) / max(1, total_ticks - self.total_ticks)
        self.busy_ticks, self.total_ticks = busy_ticks, total_ticks
        return utilization


class PortBlock:
    """PORTS_PER_JOB free ports. A listener on the last one makes all runners skip the block, even while its nodes are down."""

    def __init__(self, base_port: int) -> None:
        self.base_port = base_port
        self.guard_socket = socket.create_server(("127.0.0.1", base_port + PORTS_PER_JOB - 1))
        try:
            for port in range(base_port, base_port + PORTS_PER_JOB - 1):
                # Does not listen: a child process inherits the socket until it calls exec.
                with socket.socket() as probe_socket:
                    probe_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    probe_socket.bind(("127.0.0.1", port))
        except OSError:
            self.close()
            raise

    def close(self) -> None:
        self.guard_socket.close()


def reserve_ports(first_port: int) -> Optional[PortBlock]:
    for block in range(PORT_BLOCK_COUNT):
        with contextlib.suppress(OSError):
            return PortBlock(first_port + block * PORTS_PER_JOB)
    return None
