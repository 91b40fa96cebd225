#!/usr/bin/env python3
"""A node dies with SIGILL at each start if its ahead-of-time cache was written on a processor with more instruction sets.

Promise: the cache is optional, and needs renewal only after an upgrade of Convoy or the JDK (deployment.md).
Steps: run `CONVOY_JAVA_OPTS=-Xmx1g bin/train-jvm` beforehand, on an x86-64 host with AVX. The script starts a node of that installation under
qemu-x86_64 (CONVOY_QEMU) as the processor CONVOY_QEMU_CPU (Westmere), and sends some writes and searches.
Expected: the node serves them, with or without the cache.
--control adds -XX:-AOTAdapterCaching.
"""
import contextlib
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile

from common import BASE_PORT, LAUNCHER, is_writable, send_request, wait_until, write_events
from faults import skip_case

PROCESSOR = os.environ.get("CONVOY_QEMU_CPU", "Westmere")
CONFIG = f"""cluster_name: home
node_name: home-0
zone: a
data_dir: data
http: {{host: 127.0.0.1, port: {BASE_PORT}}}
transport: {{host: 127.0.0.1, port: {BASE_PORT + 1}}}
controllers: [{{name: home-0, address: "127.0.0.1:{BASE_PORT + 1}"}}]
"""


def create_emulated_jdk(directory: pathlib.Path) -> pathlib.Path:
    launcher = directory / "jdk" / "bin" / "java"
    launcher.parent.mkdir(parents=True)
    shutil.copy(pathlib.Path(os.environ["JAVA_HOME"], "release"), directory / "jdk")
    launcher.write_text(f'#!/bin/sh\nexec "{os.environ["CONVOY_QEMU"]}" -cpu {PROCESSOR} "{os.environ["JAVA_HOME"]}/bin/java" "$@"\n')
    launcher.chmod(0o755)
    return directory / "jdk"


def run_node(directory: pathlib.Path) -> tuple[bool, str]:
    if not {"CONVOY_QEMU", "JAVA_HOME"} <= set(os.environ) or not list(pathlib.Path(LAUNCHER).resolve().parents[1].glob("aot/node-G1GC-*.aot")):
        skip_case("set CONVOY_QEMU and JAVA_HOME, and run bin/train-jvm first")
    (directory / "node.yaml").write_text(CONFIG)
    options = "-Xmx512m -XX:-CreateCoredumpOnCrash" + (" -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching" if "--control" in sys.argv else "")
    environment = {**os.environ, "JAVA_HOME": str(create_emulated_jdk(directory)), "CONVOY_JAVA_OPTS": options}
    with open(directory / "output.log", "w") as log, subprocess.Popen(
            [LAUNCHER, "node", "--config", "node.yaml"], cwd=directory, env=environment, stdout=log, stderr=log) as node:
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(node.kill)
            wait_until(lambda: node.poll() is not None or is_writable(BASE_PORT), 120, "the node has started or exited")
            for batch in range(20):
                write_events(BASE_PORT, "orders", range(100 * batch, 100 * batch + 100))
                send_request(BASE_PORT, "POST", "/orders/_search", {"aggs": {"serials": {"percentiles": {"field": "serial"}}}})
            status = node.poll()
    if status is None:
        return False, f"the node serves requests on {PROCESSOR}"
    report = [line for line in (directory / "output.log").read_text().splitlines() if "SIGILL" in line or "AdapterBlob" in line]
    return True, f"on {PROCESSOR}, the node exited with status {status}: {report}"


try:
    with tempfile.TemporaryDirectory(dir=os.environ.get("CLUSTER_PARENT")) as parent:
        is_violated, summary = run_node(pathlib.Path(parent))
except RuntimeError as error:
    print("SETUP ERROR:", error)
    sys.exit(2)
print(("VIOLATION: " if is_violated else "OK: ") + summary)
sys.exit(1 if is_violated else 0)
