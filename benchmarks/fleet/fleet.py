#!/usr/bin/env python3
"""Runs the main job on many machines. Each command acts on the machine that runs it; docs/benchmark.md gives their order."""

from __future__ import annotations

import argparse
import sys
from pathlib import Path

import deployment
import load
import recorder
from client import Client
from inventory import NODE_ROLES, Fleet, read_machines


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="has inventory.txt, convoy/ (an unpacked release) and minio")
    parser.add_argument("--base-port", type=int, default=9200, help="the first of the four ports of each machine")
    parser.add_argument("--host", help="the inventory's name of this machine")
    parser.add_argument("--bind-host", help="the address to listen on (default: --host)")
    parser.add_argument("--log-directory", type=Path, default=Path("."))
    parser.add_argument("--java-options", default="", help="of the node or the driver")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("certificates", help="generate secrets/ in the directory")
    commands.add_parser("start", help="start this machine's node or store").add_argument("data_directory", type=Path)
    commands.add_parser("record", help="sample this machine").add_argument("seconds", type=float)
    commands.add_parser("connect", help="wait for all nodes and form the failover group")
    bench = commands.add_parser("bench", help="run convoy bench")
    bench.add_argument("regions", type=lambda names: names.split(","), help="the leader, and then the regions that are searched")
    bench.add_argument("options", nargs=argparse.REMAINDER)
    probe = commands.add_parser("probe", help="time write outages in every region")
    probe.add_argument("stream_pattern")
    probe.add_argument("seconds", type=float)
    request = commands.add_parser("request", help="send one request to the node on --host")
    request.add_argument("method")
    request.add_argument("path")
    request.add_argument("body", nargs="?")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    fleet = Fleet(arguments.directory.resolve(), read_machines(arguments.directory / "inventory.txt"), arguments.base_port)
    bind_host, log_directory = arguments.bind_host or arguments.host, arguments.log_directory.resolve()
    log_directory.mkdir(parents=True, exist_ok=True)
    if arguments.command == "certificates":
        deployment.generate_certificates(fleet)
    elif arguments.command == "connect":
        deployment.connect_regions(fleet)
    elif arguments.command == "bench":
        sys.exit(load.run_benchmark(fleet, arguments.regions, log_directory, arguments.java_options, arguments.options))
    elif arguments.command == "probe":
        load.probe_writes(fleet, arguments.stream_pattern, arguments.seconds)
    else:
        machine = fleet.find_machine(arguments.host)
        if arguments.command == "record":
            recorder.record_machine(fleet, machine, bind_host, log_directory, arguments.seconds)
        elif arguments.command == "request":
            print(Client(fleet).send_text(machine, arguments.method, arguments.path, arguments.body, timeout_seconds=300))
        elif machine.role in NODE_ROLES:
            deployment.start_node(fleet, machine, bind_host, arguments.data_directory.resolve(), log_directory, arguments.java_options)
        elif machine.role == "store":
            deployment.start_store(fleet, machine, bind_host, arguments.data_directory.resolve(), log_directory)


if __name__ == "__main__":
    main()
