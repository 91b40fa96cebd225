"""Power loss for unchanged Convoy processes. Environment: CONVOY, BASE_PORT, optionally CLUSTER_PARENT, KEEP_DATA and CC.

Two kinds of disk:
  xfs, ext4  A file system on a loop device in a private mount namespace. A power loss shuts it down without flushing its log. Needs root.
  tracked    A preloaded library copies each file and directory listing when it is fsynced. A power loss returns each file, and each
             directory, to that state or keeps part of the later changes, as POSIX allows. Needs no privilege.

The same library stops a process, or fails a call, at a chosen system call. It reads `fault.rc` in the working directory:
"ACTION CALL SKIP_COUNT PATH_PART". ACTION is stop (before the call), stop_after, hang (blocks only the calling thread), eio or enospc;
CALL is a name such as fsync, or any.
"""
from __future__ import annotations

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator

from common import BASE_PORT, LAUNCHER, Cluster, log_message, send_request, wait_until
from faults import skip_case

LIBRARY_SOURCE_PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "power.c")
PAGE_BYTES = 4096
DISK_KINDS = ("tracked", "xfs", "ext4")
LIVENESS_SECONDS = 120


def run_checked(*arguments: str) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{' '.join(arguments)[:200]}: exit status {result.returncode}: {result.stderr[-400:]}")
    return result.stdout


def compile_source(source_path: str, output_path: str, *options: str) -> None:
    compiler = shutil.which(os.environ.get("CC", "cc"))
    if compiler is None or sys.platform != "linux":
        skip_case("needs Linux and a C compiler: install cc or set CC")
    run_checked(compiler, "-O2", "-w", *options, source_path, "-o", output_path)


def enter_mount_namespace() -> None:
    """Runs this script again in a private mount namespace, or skips the case if that is refused."""
    if os.environ.get("POWER_NAMESPACE"):
        return
    if not all(map(shutil.which, ("unshare", "xfs_io", "mkfs.xfs"))) or subprocess.run(["unshare", "-m", "true"], capture_output=True).returncode:
        skip_case("needs root, unshare and xfsprogs")
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "POWER_NAMESPACE": "1"})


def read_bytes(path: str) -> bytes:
    try:
        with open(path, "rb") as file:
            return file.read()
    except FileNotFoundError:
        return b""


class LoopDisk:
    """The loop device is released with its mount, at the latest when the mount namespace ends."""

    def __init__(self, directory: str, kind: str, size: str = "1500M") -> None:
        self.image, self.root, self.environment = directory + "/disk.img", directory + "/disk", {}
        os.makedirs(self.root)
        run_checked("truncate", "-s", size, self.image)
        run_checked("mkfs." + kind, "-q", self.image)
        self.mount()

    def mount(self) -> None:
        run_checked("mount", "-o", "loop", self.image, self.root)
        self.is_shut_down = False

    def cut_power(self) -> None:
        if self.is_shut_down:
            return
        if not os.path.ismount(self.root) or not run_checked("findmnt", "-no", "SOURCE", self.root).startswith("/dev/loop"):
            raise RuntimeError(f"{self.root} is not the mount point of a loop device")
        run_checked("xfs_io", "-x", "-c", "shutdown", self.root)
        self.is_shut_down = True

    def mark_synced(self) -> None:
        run_checked("sync", "-f", self.root)

    def restore_power(self) -> None:
        run_checked("umount", self.root)
        self.mount()

    def close(self) -> None:
        subprocess.run(["umount", self.root], capture_output=True)


class PlainDisk:
    """A directory that loses nothing."""

    def __init__(self, directory: str) -> None:
        self.root, self.environment = directory + "/disk", {}

    def close(self) -> None:
        pass


class TrackedDisk:
    """directory_loss is the probability that a directory loses its unsynced changes, and page_loss that a dirty page does.

    A directory whose path contains one of kept_directories loses no entries.
    """

    def __init__(self, directory: str, directory_loss: float = 1.0, page_loss: float = 1.0) -> None:
        self.root, self.shadow = directory + "/disk", directory + "/synced"
        self.directory_loss, self.page_loss, self.kept_directories = directory_loss, page_loss, ()
        self.environment = {"POWER_SHADOW": self.shadow}
        self.changes: list[str] = []
        os.makedirs(self.root)
        os.makedirs(self.shadow)
        if run_checked("stat", "-c", "%W", self.root).strip() in ("0", "-"):
            skip_case("the file system has no birth times")

    def cut_power(self) -> None:
        pass

    def list_keys(self) -> dict[str, str]:
        lines = run_checked("find", self.root, "-exec", "stat", "-c", "%F|%i-%.9W|%n", "{}", "+").splitlines()
        return {path: ("d" if kind == "directory" else "f") + key for kind, key, path in (line.split("|", 2) for line in lines)}

    def compute_content(self, key: str, current_path: str | None) -> bytes | None:
        """Returns None if the current content survives. A torn file keeps a prefix of its dirty pages, or a random subset."""
        synced = read_bytes(f"{self.shadow}/{key}")
        if current_path is None:
            return synced
        current = read_bytes(current_path)
        if current == synced:
            return None
        if random.random() < self.page_loss ** 2:
            return synced
        padded, result = synced.ljust(len(current), b"\0"), bytearray(current)
        dirty = [offset for offset in range(0, len(current), PAGE_BYTES) if current[offset:offset + PAGE_BYTES] != padded[offset:offset + PAGE_BYTES]]
        lost = dirty[random.randint(0, len(dirty)):] if random.random() < 0.7 else [offset for offset in dirty if random.random() < self.page_loss]
        for offset in lost:
            end = min(offset + PAGE_BYTES, len(current))
            result[offset:end] = padded[offset:end]
        return bytes(result)

    def restore_power(self) -> None:
        keys = self.list_keys()
        paths = {key: path for path, key in keys.items()}
        plan: dict[str, str] = {}

        def plan_directory(path: str, key: str) -> None:
            current = paths.get(key)
            if current and (random.random() >= self.directory_loss or any(part in path for part in self.kept_directories)):
                entries = [(keys[f"{current}/{name}"], name) for name in os.listdir(current)]
            else:
                entries = [tuple(line.split(" ", 1)) for line in read_bytes(f"{self.shadow}/{key}").decode().splitlines()]
            for entry_key, name in entries:
                plan[f"{path}/{name}"] = entry_key
                if entry_key[0] == "d":
                    plan_directory(f"{path}/{name}", entry_key)

        plan_directory(self.root, keys[self.root])
        contents = {key: self.compute_content(key, paths.get(key)) for key in set(plan.values()) if key[0] == "f"}
        for path, key in plan.items():
            if key[0] == "f" and keys.get(path) != key and contents[key] is None:
                contents[key] = read_bytes(paths[key])
        self.changes = []
        for path in sorted(keys, reverse=True):
            if path != self.root and (path not in plan or (plan[path] != keys[path] and keys[path][0] == "f")):
                (os.rmdir if keys[path][0] == "d" else os.unlink)(path)
                self.changes.append("removed " + path[len(self.root):])
        for path, key in sorted(plan.items()):
            if key[0] == "d":
                os.makedirs(path, exist_ok=True)
            elif contents[key] is not None:
                self.changes.append(("reverted " if os.path.exists(path) else "restored ") + path[len(self.root):])
                with open(path, "wb") as file:
                    file.write(contents[key])
        self.mark_synced()

    def mark_synced(self) -> None:
        shutil.rmtree(self.shadow)
        os.makedirs(self.shadow)
        keys = self.list_keys()
        for path, key in keys.items():
            if key[0] == "f":
                shutil.copyfile(path, f"{self.shadow}/{key}")
            else:
                with open(f"{self.shadow}/{key}", "w") as file:
                    file.writelines(f"{keys[f'{path}/{name}']} {name}\n" for name in os.listdir(path))

    def close(self) -> None:
        pass


def create_disk(directory: str, kind: str) -> LoopDisk | TrackedDisk:
    """kind is one of DISK_KINDS. The disk loses all that was not synced, apart from the entries of its directories."""
    return TrackedDisk(directory, directory_loss=0) if kind == "tracked" else LoopDisk(directory, kind, "600M")


class Node:
    def __init__(self, parent: str, number: int, disk: LoopDisk | PlainDisk | TrackedDisk, library: str, launcher: str = LAUNCHER) -> None:
        self.launcher = launcher
        self.name, self.port, self.disk = f"node-{number}", BASE_PORT + 20 + number, disk
        self.directory, self.data_directory = f"{parent}/{self.name}", disk.root + "/data"
        self.environment = {"LD_PRELOAD": library, "POWER_ROOT": disk.root, **disk.environment}
        self.process: subprocess.Popen | None = None
        self.log_offset = 0

    def start(self) -> None:
        options = os.environ["CONVOY_NODE_JAVA_OPTS"].replace("-Xmx", "-XX:MaxHeapSize=") + " -XX:ActiveProcessorCount=4 -XX:+UseG1GC"
        with open(self.directory + "/output.log", "ab") as log:
            self.process = subprocess.Popen([self.launcher, "node", "--config", self.directory + "/node.yaml"], cwd=self.directory, stdout=log,
                                            stderr=log, env={**os.environ, **self.environment, "CONVOY_JAVA_OPTS": options})

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def is_stopped(self) -> bool:
        return self.is_running() and read_bytes(f"/proc/{self.process.pid}/stat").rsplit(b") ", 1)[-1][:1] == b"T"

    def send_signal(self, number: int) -> None:
        if self.is_running():
            self.process.send_signal(number)

    def stop(self, number: int = signal.SIGKILL) -> None:
        self.send_signal(number)
        if self.process:
            self.process.wait()

    def set_fault(self, action: str, call: str, skip_count: int, path_part: str) -> None:
        with open(self.directory + "/fault.new", "w") as file:
            file.write(f"{action} {call} {skip_count} {path_part} {time.monotonic()}\n")
        os.replace(self.directory + "/fault.new", self.directory + "/fault.rc")

    def has_fault(self) -> bool:
        return os.path.exists(self.directory + "/fault.rc")

    def is_hanging(self) -> bool:
        return os.path.exists(self.directory + "/fault.hang")

    def end_hang(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(self.directory + "/fault.hang")

    def clear_fault(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(self.directory + "/fault.rc")
        self.end_hang()

    def read_new_log(self) -> list[str]:
        content = read_bytes(self.directory + "/output.log")
        lines, self.log_offset = content[self.log_offset:].decode(errors="replace").splitlines(), len(content)
        return lines


def cut_power(nodes: list[Node]) -> None:
    """Stops the processes first, so that none of them sees an I/O error. The nodes stay down."""
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    for node in nodes:
        wait_until(lambda: node.is_stopped() or not node.is_running(), LIVENESS_SECONDS, f"{node.name} stops")
        node.disk.cut_power()
    for node in nodes:
        node.stop()
        node.clear_fault()
        node.disk.restore_power()


def get_health(node: Node) -> dict:
    return send_request(node.port, "GET", "/_cluster/health", timeout=15)[1]


def is_green(nodes: list[Node]) -> bool:
    return all(get_health(node).get("status") == "green" for node in nodes)


def start_store(directory: str) -> Cluster:
    """Returns a local cluster of which only the object store and the link emulator run."""
    cluster = Cluster(directory + "/store")
    cluster.run_command("up", "--regions", "1", "--nodes", "1", "--base-port", str(BASE_PORT))
    cluster.signal_members("home-0", signal.SIGKILL)
    return cluster


@contextlib.contextmanager
def start_nodes(node_count: int, disk_factory: Callable[[str], LoopDisk | PlainDisk | TrackedDisk], has_store: bool = False,
                environment: dict[str, str] | None = None, configuration: str = "", controller_count: int = 0,
                launcher: str = LAUNCHER) -> Iterator[list[Node]]:
    """Yields a green cluster. By default its first three nodes are controllers, or the first one if there are fewer."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = tempfile.mkdtemp(prefix="convoy-power-", dir=os.environ.get("CLUSTER_PARENT"))
    log_message("cluster in", directory)
    nodes, store = [], None
    try:
        compile_source(LIBRARY_SOURCE_PATH, directory + "/power.so", "-shared", "-fPIC", "-U_FORTIFY_SOURCE")
        if has_store:
            store = start_store(directory)
            configuration += "object_store:" + read_bytes(store.directory + "/home-0/node.yaml").decode().split("object_store:")[1]
        controllers = [{"name": f"node-{number}", "address": f"127.0.0.1:{BASE_PORT + 40 + number}"} for number in range(controller_count or (3 if node_count >= 3 else 1))]
        for number in range(node_count):
            os.makedirs(f"{directory}/node-{number}")
            node = Node(directory, number, disk_factory(f"{directory}/node-{number}"), directory + "/power.so", launcher)
            node.environment.update(environment or {})
            nodes.append(node)
            with open(node.directory + "/node.yaml", "w") as file:
                file.write(f"cluster_name: power\nnode_name: {node.name}\nzone: zone-{number % 3}\ndata_dir: {node.data_directory}\n"
                           f"http: {{port: {node.port}}}\ntransport: {{port: {node.port + 20}}}\ncontrollers: {json.dumps(controllers)}\n{configuration}")
        for node in nodes:
            node.start()
        wait_until(lambda: is_green(nodes) and get_health(nodes[0]).get("number_of_nodes") == node_count, 120, "the cluster is green")
        yield nodes
    finally:
        for node in nodes:
            node.stop()
            node.disk.close()
        if store:
            store.run_command("down", check=False)
        if not os.environ.get("KEEP_DATA"):
            shutil.rmtree(directory, ignore_errors=True)


def run_case(*scenarios: Callable[[], tuple[bool, str]]) -> None:
    """Each scenario returns (is_violated, summary), and the first violation ends the run. Exit status: 1 violated, 0 held, 2 setup error."""
    summaries = []
    for scenario in scenarios:
        try:
            is_violated, summary = scenario()
        except Exception as error:
            traceback.print_exc()
            print("SETUP ERROR:", repr(error))
            sys.exit(2)
        if is_violated:
            print("VIOLATION:", summary)
            sys.exit(1)
        summaries.append(summary)
    print("OK:", "; ".join(summaries))
