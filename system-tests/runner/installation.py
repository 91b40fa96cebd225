"""A copy of the built product, with ahead-of-time (AOT) caches that make its processes cheap to start.

The JVM does not reliably notice that the jars of a cache have changed. So each build gets its own copy, which never changes.
Tests are thereby also unaffected by edits and builds while they run.
"""
import fcntl
import hashlib
import json
import os
import pathlib
import shlex
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from typing import Any

from .paths import ROOT_DIRECTORY, TARGET_DIRECTORY

# In a process that lives for a minute, the optimizing compiler costs more than it saves.
C1_OPTION = "-XX:TieredStopAtLevel=1"
COPIED_FILES = {"bin": ["bin/convoy", "bin/find-*.sh", "bin/*.options"], "lib": ["cli/target/*.jar", "cli/target/lib/*.jar"],
                "lib/local-store": ["local-store/target/lib/*.jar"]}
# The members of the training cluster that write a cache, by the kind of process that it serves.
TRAINED_MEMBERS = {"Node": "home-0", "Store": "home-store", "Emulator": "emulator"}
TRAINING_TIMEOUT_SECONDS = 600


def find_java_home() -> pathlib.Path:
    return pathlib.Path(subprocess.run(["bash", "-c", 'source bin/find-java.sh && printf %s "$JAVA_HOME"'], cwd=ROOT_DIRECTORY,
                                       check=True, stdout=subprocess.PIPE, text=True).stdout)


class Installation:
    """Copies the jars that were built in `source_directory`, unless that has been done, and deletes the copies that no runner uses."""

    def __init__(self, source_directory: pathlib.Path = ROOT_DIRECTORY) -> None:
        self.java_home = find_java_home()
        files = [(path, destination) for destination, patterns in COPIED_FILES.items()
                 for pattern in patterns for path in sorted(source_directory.glob(pattern))]
        digest = hashlib.sha256(str(ROOT_DIRECTORY).encode())
        for path in [self.java_home / "release", pathlib.Path(__file__), *(path for path, _ in files)]:
            digest.update(path.read_bytes())
        parent_directory = TARGET_DIRECTORY / "installations"
        self.directory = parent_directory / digest.hexdigest()[:16]
        self.launcher, self.fast_launcher = self.directory / "bin/convoy", self.directory / "bin/convoy-fast"
        self.class_path = f"{self.directory}/lib/*"
        parent_directory.mkdir(parents=True, exist_ok=True)
        with open(TARGET_DIRECTORY / "installations.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            self.directory.mkdir(exist_ok=True)
            # A shared lock marks the copy as in use until this process exits.
            fcntl.flock(os.open(self.directory, os.O_RDONLY), fcntl.LOCK_SH)
            for directory in parent_directory.iterdir():
                delete_if_unused(directory)
            if not self.fast_launcher.exists():
                for path, destination in files:
                    (self.directory / destination).mkdir(parents=True, exist_ok=True)
                    shutil.copy(path, self.directory / destination)
                self.write_fast_launcher()

    def has_caches(self) -> bool:
        return (self.directory / "Cli.aot").exists()

    def list_jvm_options(self, kind: str) -> list[str]:
        """`kind` is Cli, a key of TRAINED_MEMBERS, or the placeholder %s of the property convoy.local.jvmOptions."""
        return [C1_OPTION, f"-XX:AOTCache={self.directory}/{kind}.aot"] if self.has_caches() else [C1_OPTION]

    def format_member_property(self) -> str:
        return "-Dconvoy.local.jvmOptions=" + "\n".join(self.list_jvm_options("%s"))

    def create_cli_command(self, *jvm_options: str) -> list[str]:
        return [str(self.java_home / "bin/java"), f"@{self.directory}/bin/jvm.options", "-XX:+UseSerialGC", *jvm_options,
                "-cp", self.class_path, "dev.convoy.cli.Main"]

    def write_fast_launcher(self) -> None:
        """Writes a launcher that adds C1 and the caches. Options in the environment would also reach older releases."""
        cli_command = self.create_cli_command(*self.list_jvm_options("Cli"), self.format_member_property())
        node_options = " ".join(f'"{option}"' for option in self.list_jvm_options("Node"))
        new_path = self.fast_launcher.with_suffix(".new")
        new_path.write_text(f"""#!/bin/sh
case $1 in
  local | security) exec {shlex.join(cli_command)} "$@" ;;
  node) export JDK_JAVA_OPTIONS={shlex.quote(node_options)} ;;
esac
exec {shlex.quote(str(self.launcher))} "$@"
""")
        new_path.chmod(0o755)
        new_path.replace(self.fast_launcher)

    def create_caches(self, base_port: int) -> None:
        """Trains the caches on a cluster of two regions, unless they exist. Each process writes its cache when it exits."""
        with open(self.directory / "training.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if self.has_caches():
                return
            with tempfile.TemporaryDirectory(dir=self.directory) as directory:
                cluster_directory = pathlib.Path(directory)
                try:
                    self.run_training_cluster(cluster_directory, base_port)
                finally:
                    subprocess.run([self.fast_launcher, "local", "down", "--dir", directory])
                for kind, member in TRAINED_MEMBERS.items():
                    (cluster_directory / member / "new.aot").replace(self.directory / f"{kind}.aot")
                (cluster_directory / "new.aot").replace(self.directory / "Cli.aot")
            self.write_fast_launcher()

    def run_training_cluster(self, directory: pathlib.Path, base_port: int) -> None:
        output_option = "-XX:AOTCacheOutput=new.aot"
        # A member resolves both relative paths in its own directory.
        for member in [*TRAINED_MEMBERS.values(), "east-0", "east-store"]:
            (directory / member).mkdir()
            (directory / member / "training.options").write_text(f"{C1_OPTION} {output_option if member in TRAINED_MEMBERS.values() else ''}")
        command = self.create_cli_command(C1_OPTION, output_option, "-Dconvoy.local.jvmOptions=@training.options")
        with subprocess.Popen([*command, "local", "up", "--regions", "2", "--nodes", "1", "--base-port", str(base_port), "--dir", directory],
                              cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                              env=dict(os.environ, CONVOY_NODE_JAVA_OPTS="-Xmx512m")) as process:
            lines = []
            for line in process.stdout or ():
                lines.append(line)
                if line.startswith("Ready."):
                    break
            else:
                raise RuntimeError("the training cluster did not start:\n" + "".join(lines))
            manifest = json.loads((directory / "cluster.json").read_text())
            home = manifest["regions"][0]
            send_training_requests(home["nodes"][0]["url"])
            pids = [member["pid"] for member in (home["nodes"][0], home["store"], manifest["emulator"])]
            for pid in pids:
                os.kill(pid, signal.SIGTERM)
            process.communicate()
        deadline = time.monotonic() + TRAINING_TIMEOUT_SECONDS
        while any(map(is_running, pids)):
            if time.monotonic() > deadline:
                raise RuntimeError(f"the training cluster wrote no AOT caches within {TRAINING_TIMEOUT_SECONDS} s")
            time.sleep(0.2)


def is_running(pid: int) -> bool:
    """A zombie does not count, because the init process of a container may never reap it."""
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return not os.path.isdir("/proc/self") and subprocess.run(["ps", "-p", str(pid)], capture_output=True).returncode == 0


def delete_if_unused(directory: pathlib.Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        shutil.rmtree(directory)
    except BlockingIOError:
        pass
    finally:
        os.close(descriptor)


def send_training_requests(url: str) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def send_request(method: str, path: str, *documents: Any) -> None:
        body = "".join(json.dumps(document) + "\n" for document in documents).encode()
        opener.open(urllib.request.Request(url + path, body or None, {"Content-Type": "application/json"}, method=method), timeout=120).read()

    types = {"@timestamp": "date", "serial": "long", "note": "text", "status": "keyword"}
    send_request("PUT", "/_index_template/events", {"index_patterns": ["events"], "data_stream": {}, "template": {
        "mappings": {"properties": {name: {"type": field_type} for name, field_type in types.items()}}}})
    for round_number in range(2):
        send_request("POST", "/events/_bulk?refresh", *(line for serial in range(100) for line in (
            {"create": {"_id": f"{round_number}-{serial}"} if serial % 2 else {}},
            {"@timestamp": "2027-01-01T00:00:00Z", "serial": serial, "note": f"event {serial}", "status": "new"})))
        send_request("PUT", "/orders/_doc/1?refresh", {"serial": round_number, "note": "text"})
        send_request("POST", "/orders/_update/1", {"doc": {"serial": 2}})
        send_request("POST", "/events/_search", {
            "query": {"bool": {"must": {"match": {"note": "event"}}, "filter": {"range": {"serial": {"gte": 1}}}}}, "sort": ["@timestamp"],
            "aggs": {"statuses": {"terms": {"field": "status"}, "aggs": {"total": {"sum": {"field": "serial"}}}}}})
        send_request("POST", "/_flush")
        send_request("POST", "/events/_rollover")
        for path in ("/orders/_doc/1", "/events/_count", "/events/_checkpoints", "/_cluster/health", "/_failover"):
            send_request("GET", path)
