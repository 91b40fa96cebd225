"""Starts and stops one node of each system, with equal heaps and on the cores of this process."""
from __future__ import annotations

import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from client import call_api, wait_until

CORE_COUNT = len(os.sched_getaffinity(0))
JAVA_OPTIONS = f"-Xms3g -Xmx3g -XX:ActiveProcessorCount={CORE_COUNT}"


def is_green(port: int) -> bool:
    try:
        return call_api(port, "GET", "/_cluster/health")["status"] == "green"
    except (OSError, RuntimeError):
        return False


@contextlib.contextmanager
def run_convoy(checkout: Path, directory: Path, port: int, keep_running: bool) -> Iterator[None]:
    """With keep_running, the node outlives this process, and a later call uses it as it is."""
    command = [str(checkout / "bin/convoy"), "local"]
    try:
        if not (keep_running and is_green(port)):
            subprocess.run([*command, "up", "--regions", "1", "--nodes", "1", "--base-port", str(port), "--dir", str(directory)],
                           env={"CONVOY_NODE_JAVA_OPTS": JAVA_OPTIONS, **os.environ}, check=True, stdout=subprocess.DEVNULL)
            wait_until(lambda: is_green(port), 240, "Convoy is green")
        yield
    finally:
        if not keep_running:
            subprocess.run([*command, "down", "--dir", str(directory)], stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def run_opensearch(installation: Path, home: Path, port: int) -> Iterator[None]:
    """Runs a copy of installation in home, which also holds the data."""
    command = [str(home / "bin/opensearch")]
    if not home.exists():
        shutil.copytree(installation, home)
        for name in ("logs", "plugins", "tmp"):
            (home / name).mkdir(exist_ok=True)
    (home / "config/opensearch.yml").write_text(
        f"discovery.type: single-node\nnetwork.host: 127.0.0.1\nhttp.port: {port}\n"
        f"transport.port: {port + 1}\ncluster.routing.allocation.disk.threshold_enabled: false\n")
    if os.geteuid() == 0:
        # OpenSearch refuses to run as root.
        home.parent.chmod(0o755)
        subprocess.run(["chown", "-R", "nobody", str(home)], check=True)
        command = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups", *command]
    environment = dict(os.environ, OPENSEARCH_HOME=str(home), OPENSEARCH_PATH_CONF=str(home / "config"), OPENSEARCH_JAVA_OPTS=JAVA_OPTIONS,
                       OPENSEARCH_JAVA_HOME=os.environ["JAVA_HOME"], OPENSEARCH_TMPDIR=str(home / "tmp"), TMPDIR=str(home / "tmp"))
    log_path = home / "logs/output.log"
    with log_path.open("w") as log_file:
        process = subprocess.Popen(command, env=environment, cwd=home, stdout=log_file, stderr=subprocess.STDOUT)

    def is_ready() -> bool:
        if process.poll() is not None:
            raise RuntimeError(f"OpenSearch exited with status {process.returncode}: {log_path.read_text()[-300:]}")
        return is_green(port)

    try:
        wait_until(is_ready, 240, "OpenSearch is green")
        yield
    finally:
        process.terminate()
        process.wait()
