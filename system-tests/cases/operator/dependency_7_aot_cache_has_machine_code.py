"""Promise: an ahead-of-time cache works on every processor of its architecture, so it must hold no machine code.

Steps: let the launcher write a cache for `convoy --help`, and read the JVM's log. Unlike the script that crashes a node, this needs no emulator.
Expected: the JVM writes no code entry.
--control adds -XX:-AOTAdapterCaching.
"""
import os
import re
import subprocess

from _operations import IS_CONTROL, Deployment, run_case

from common import LAUNCHER


def run_steps(deployment: Deployment) -> tuple[bool, str]:
    cache_path = deployment.directory + "/help.aot"
    options = f"-XX:AOTCacheOutput={cache_path} -Xlog:aot+codecache*=info"
    if IS_CONTROL:
        options += " -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching"
    output = subprocess.run([LAUNCHER, "--help"], env={**os.environ, "CONVOY_JAVA_OPTS": options}, capture_output=True, text=True, check=False)
    if not os.path.exists(cache_path):
        raise RuntimeError("the JVM wrote no cache: " + output.stderr[-500:])
    entry_count = sum(map(int, re.findall(r"Wrote (\d+) AOT code entries", output.stdout)))
    return entry_count > 0, f"the cache has {entry_count} code entries"


run_case(run_steps)
