#!/usr/bin/env python3
"""Records concurrent clients under faults, and checks the record. See docs/testing.md.

Exit status: 0 if the record is valid, 1 if it violates a promise, 2 on a setup error.
"""
import argparse
import collections
import concurrent.futures
import json
import multiprocessing
import os
import pathlib
import sys
import threading
import time
import traceback

from checker import check_entries
from planted_errors import check_planted_errors

ROOT_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
os.environ.setdefault("CONVOY", str(ROOT_DIRECTORY / "bin/convoy"))
sys.path.append(str(ROOT_DIRECTORY / "system-tests/cases/lib"))

from clients import COMPACTION_SETTINGS, THREAD_COUNT, Clients, create_targets  # noqa: E402
from common import call_api, is_writable, start_cluster, wait_until  # noqa: E402
from fault_schedule import DISK_FAULTS, NODE_FAULTS, REGION_FAULTS, FaultSchedule  # noqa: E402

WINDOW_SECONDS = 60
MIN_WINDOW_WRITE_COUNT = 100


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=pathlib.Path)
    parser.add_argument("--check", action="store_true", help="check an existing record, and start no cluster")
    parser.add_argument("--plant", action="store_true", help="plant errors in a valid record of one region, which the checker must find")
    parser.add_argument("--regions", type=int, default=1, choices=(1, 2, 3))
    parser.add_argument("--nodes", type=int, default=3, help="nodes per region; node faults need at least 3")
    parser.add_argument("--processes", type=int, default=5, help=f"client processes, with {THREAD_COUNT} threads each")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=("none", *NODE_FAULTS, *REGION_FAULTS, *DISK_FAULTS))
    parser.add_argument("--compaction", action="store_true", help="seal, erase and expire retention leases within seconds")
    parser.add_argument("--freeze", action="store_true", help="freeze each generation after 1 s without a write")
    parser.add_argument("--sparse", action="store_true", help="write each id rarely, so that no later put hides a wrong merge")
    return parser.parse_args()


def run_clients(path, nodes, is_sparse, stop_event, converged_event):
    with open(path, "w") as record_file, concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as executor:
        clients = Clients(path.stem, nodes, record_file, is_sparse)
        list(executor.map(clients.send_requests, [stop_event] * THREAD_COUNT))
        record_file.flush()
        converged_event.wait()
        # The final reads allow a staleness of 2 s.
        time.sleep(3)
        list(executor.map(clients.read_final_state, nodes))


def record_history(arguments):
    arguments.record_directory.mkdir(parents=True)
    with start_cluster(arguments.regions, arguments.nodes) as cluster:
        print("cluster directory:", cluster.directory, flush=True)
        nodes = [{"name": node["name"], "region": node["name"].split("-")[0], "port": cluster.get_port(node["name"])}
                 for node in cluster.list_nodes()]
        wait_until(lambda: is_writable(nodes[0]["port"]), 60, "home is writable")
        create_targets(nodes[0]["port"], {"number_of_search_replicas": int(arguments.nodes > 3),
                                          **(COMPACTION_SETTINGS if arguments.compaction else {})})
        for node in nodes if arguments.freeze else ():
            call_api(node["port"], "PUT", "/_cluster/settings", {"persistent": {"cluster.generation.freeze_delay": "1s"}})
        schedule = FaultSchedule(cluster, nodes, arguments.seed)
        schedule.wait_for_convergence()
        stop_event, converged_event = multiprocessing.Event(), multiprocessing.Event()
        processes = [multiprocessing.Process(target=run_clients, daemon=True, args=(
            arguments.record_directory / f"p{number}.jsonl", nodes, arguments.sparse, stop_event, converged_event))
            for number in range(arguments.processes)]
        for process in processes:
            process.start()
        threading.Thread(target=schedule.run_maintenance, args=(stop_event,), daemon=True).start()
        try:
            default_faults = NODE_FAULTS * (arguments.nodes >= 3) + REGION_FAULTS * (arguments.regions > 1)
            schedule.inject_faults(arguments.faults or default_faults or ["none"], arguments.seconds)
        finally:
            stop_event.set()
            (arguments.record_directory / "periods.json").write_text(json.dumps(schedule.periods))
        schedule.wait_for_convergence()
        converged_event.set()
        for process in processes:
            process.join()
            if process.exitcode:
                raise RuntimeError(f"a client process exited with {process.exitcode}")


def read_file(path):
    """Returns the entries of one client process, and the stable periods."""
    with open(path) as file:
        return [json.loads(line) for line in file], json.loads(path.with_name("periods.json").read_text())


def check_write_counts(entries):
    """Returns a violation for each window with too few acknowledged writes, since a record of reads alone proves nothing."""
    loaded = [entry for entry in entries if not entry.get("is_final")]
    start = min((entry["start"] for entry in loaded), default=0)
    seconds = max((entry["start"] for entry in loaded), default=0) - start
    write_counts = [0] * max(1, int(seconds / WINDOW_SECONDS))
    for entry in loaded:
        window = min(int((entry["start"] - start) / WINDOW_SECONDS), len(write_counts) - 1)
        write_counts[window] += sum("result" in result for item in entry["response"].get("items", []) for result in item.values())
    return [f"{count} writes were acknowledged in the window from {start + window * WINDOW_SECONDS:.3f}, "
            f"expected at least {MIN_WINDOW_WRITE_COUNT}" for window, count in enumerate(write_counts) if count < MIN_WINDOW_WRITE_COUNT]


def check_file(path):
    entries, periods = read_file(path)
    violations, counts = check_entries(entries, periods)
    violations += check_write_counts(entries)
    return [f"{path.name}: {violation}" for violation in violations], counts


def check_record(record_directory):
    with concurrent.futures.ProcessPoolExecutor(5) as executor:
        results = list(executor.map(check_file, sorted(record_directory.glob("*.jsonl"))))
    violations = [violation for file_violations, _ in results for violation in file_violations]
    counts = sum((file_counts for _, file_counts in results), collections.Counter())
    if not counts["write 200"]:
        raise RuntimeError(f"{record_directory} has no answered write")
    print(*violations[:40], dict(sorted(counts.items())), sep="\n")
    print(f"{'VIOLATION' if violations else 'OK'}: {len(violations)} violations, {counts['ids undecided']} undecided ids")
    return int(bool(violations))


if __name__ == "__main__":
    try:
        parsed_arguments = parse_arguments()
        if parsed_arguments.plant:
            sys.exit(int(not check_planted_errors(*read_file(parsed_arguments.record_directory / "p0.jsonl"))))
        if not parsed_arguments.check:
            record_history(parsed_arguments)
        sys.exit(check_record(parsed_arguments.record_directory))
    except Exception as error:
        traceback.print_exc()
        print("SETUP ERROR:", repr(error))
        sys.exit(2)
