#!/usr/bin/env python3
"""Records concurrent clients under faults, and checks the record against every promise that it can show. See docs/testing.md.

Exit status: 0 if the record is valid, 1 on a violation or an undecided id, 2 on a setup error. `--faults none` is the control.
"""
from __future__ import annotations

import argparse
import collections
import json
import pathlib
import sys
import traceback

import library_path  # noqa: F401
from checker import list_violations
from common import log_message, start_cluster
from planted_errors import check_planted_errors
from record import Entry, Record
from recording import ALL_FAULTS, Recording
from upgrade_schedule import use_old_release


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("record", type=pathlib.Path, help="a file with one JSON entry per line")
    parser.add_argument("--check", action="store_true", help="check an existing record, and start no cluster")
    parser.add_argument("--plant", action="store_true", help="then plant errors in the record, which the checker must find")
    parser.add_argument("--regions", type=int, default=1, choices=(1, 2, 3))
    parser.add_argument("--nodes", type=int, default=3, help="nodes per region; node faults need at least 3")
    parser.add_argument("--threads", type=int, default=12, help="clients that contend for ids")
    parser.add_argument("--seconds", type=int, default=120, help="the time after which no fault begins")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=ALL_FAULTS, help="default: all that the cluster's size allows, but power_loss")
    parser.add_argument("--upgrade", metavar="LAUNCHER", help="start on this earlier release, and upgrade one node before each fault")
    parser.add_argument("--compaction", action="store_true", help="expire retention leases within seconds, so that followers copy whole shards")
    parser.add_argument("--freeze", action="store_true", help="freeze each generation after 1 s without a write")
    parser.add_argument("--sparse", action="store_true", help="write each id rarely, so that no later put hides a wrong merge")
    parser.add_argument("--shown", type=int, default=5, help="violations to print per rule")
    return parser.parse_args()


def record_history(arguments: argparse.Namespace) -> None:
    if arguments.upgrade:
        use_old_release(arguments.upgrade)
    with start_cluster(arguments.regions, arguments.nodes) as cluster, open(arguments.record, "w") as record_file:
        log_message("cluster directory:", cluster.directory)
        recording = Recording(cluster, record_file, arguments)
        recording.set_up_targets()
        recording.run_load()
        recording.read_final_state()


def check_record(entries: list[Entry], shown_count: int) -> dict[str, int]:
    """Returns the number of violations by rule."""
    record, messages = Record(entries), collections.defaultdict(list)
    for rule, message in list_violations(record):
        messages[rule].append(f"{rule}: {message}")
    for rule_messages in messages.values():
        print(*rule_messages[:shown_count], sep="\n")
    print(json.dumps(dict(sorted(record.counts.items()))))
    if not messages and not record.list_entries("erasure"):
        raise RuntimeError("the record has no final reads")
    return {rule: len(rule_messages) for rule, rule_messages in messages.items()}


def main() -> int:
    arguments = parse_arguments()
    if not arguments.check:
        record_history(arguments)
    with open(arguments.record) as file:
        entries = [json.loads(line) for line in file]
    counts = check_record(entries, arguments.shown)
    if arguments.plant and (missed_count := check_planted_errors(entries)):
        counts["planted errors that the checker missed"] = missed_count
    print(f"VIOLATION: {counts} in {len(entries)} entries" if counts else f"OK: {len(entries)} entries")
    return int(bool(counts))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        traceback.print_exc()
        print("SETUP ERROR:", repr(error))
        sys.exit(2)
