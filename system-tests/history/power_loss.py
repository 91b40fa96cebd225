"""Cuts the power of nodes of a local cluster, with the library and the disks of cases/lib/power.py."""
from __future__ import annotations

import contextlib
import os
import shutil
import signal
import tempfile
from collections.abc import Iterator
from unittest import mock

from common import Cluster, log_message
from power import LIBRARY_SOURCE_PATH, TrackedDisk, compile_source


@contextlib.contextmanager
def lose_power_after(cluster: Cluster, node_names: list[str]) -> Iterator[None]:
    """Restarts the nodes so that their fsyncs are recorded. After the block they are down, and have lost or torn their other writes."""
    directory, disks = tempfile.mkdtemp(prefix="power-", dir=cluster.directory), []
    compile_source(LIBRARY_SOURCE_PATH, f"{directory}/power.so", "-shared", "-fPIC", "-U_FORTIFY_SOURCE")
    for name in node_names:
        cluster.run_command("kill", name)
        disk = TrackedDisk(f"{directory}/{name}", directory_loss=0.7, page_loss=0.7)
        disk.root = os.path.realpath(cluster.list_nodes(name)[0]["data_dir"])
        disk.mark_synced()
        disks.append(disk)
        with mock.patch.dict(os.environ, LD_PRELOAD=f"{directory}/power.so", POWER_ROOT=disk.root, **disk.environment):
            cluster.run_command("start", name)
    yield
    for name in node_names:
        cluster.signal_members(name, signal.SIGKILL)
    for name, disk in zip(node_names, disks):
        cluster.run_command("kill", name)
        disk.restore_power()
        log_message(f"the power loss changed {len(disk.changes)} files of {name}")
    shutil.rmtree(directory)
