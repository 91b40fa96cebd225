#!/usr/bin/env python3
"""Compares Convoy's searches with OpenSearch's: answers, latency and throughput.

The systems run alternately, one at a time, on the cores of this process; use taskset to choose them. JAVA_HOME must name a JDK 25.
The exit status is 1 if an answer differs.
"""
from __future__ import annotations

import argparse
import itertools
import os
import re
import sys
import tempfile
from pathlib import Path

from answers import compare_responses
from client import call_api
from loading import CONVOY_STATES, OPENSEARCH_STATES, load_data_set
from measurement import Scenario, fetch_answers, measure_latency, measure_throughput
from report import print_latencies, print_rates
from results import Results
from servers import CORE_COUNT, run_convoy, run_opensearch
from shapes import SHAPES, get_data_set_name

CACHE_MODES = ("off", "on")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, help="keeps the loaded data here for later runs; delete its convoy directory to reload")
    parser.add_argument("--checkout", type=Path, default=Path(__file__).resolve().parents[2], help="the Convoy checkout or release to run")
    parser.add_argument("--opensearch-home", type=Path, help="an OpenSearch installation; without it, only --baseline is compared")
    parser.add_argument("--baseline", type=Path, help="a file that keeps OpenSearch's results; only missing ones are measured")
    parser.add_argument("--shapes", default="", help="a regular expression that selects shapes by name")
    parser.add_argument("--states", nargs="+", choices=CONVOY_STATES, default=list(CONVOY_STATES))
    parser.add_argument("--caches", nargs="+", choices=CACHE_MODES, default=list(CACHE_MODES), help="off sends request_cache=false")
    parser.add_argument("--runs", type=int, default=1, help="how often each system is started and measured")
    parser.add_argument("--seconds", type=float, default=0.5, help="the duration of each latency measurement")
    parser.add_argument("--warm-up-seconds", type=float, default=0.5, help="the duration of the warm-up per shape and state")
    parser.add_argument("--clients", type=int, default=CORE_COUNT, help="the client count of the throughput measurement; 0 skips it")
    parser.add_argument("--throughput-seconds", type=float, default=8)
    parser.add_argument("--base-port", type=int, default=15000, help="the first of 102 ports")
    parser.add_argument("--keep-running", action="store_true", help="leaves Convoy running, for a profiler or the next run")
    parser.add_argument("--load-only", action="store_true", help="loads the data and measures nothing")
    arguments = parser.parse_args()
    arguments.shapes = [shape for shape in SHAPES if re.search(arguments.shapes, shape)]
    if not arguments.shapes:
        parser.error("--shapes matches no shape")
    if arguments.keep_running and not arguments.directory:
        parser.error("--keep-running needs --directory")
    return arguments


def list_scenarios(states: list[str], cache_modes: list[str]) -> list[Scenario]:
    return [Scenario(state, caches) for caches in cache_modes for state in states]


def measure_node(port: int, states: list[str], results: Results, run_count: int, arguments: argparse.Namespace) -> None:
    """Adds one measurement to each entry of results that has fewer than run_count."""
    scenarios = list_scenarios(states, arguments.caches)
    needs_rates = arguments.clients > 0 and any(
        len(results.get_rates(arguments.shapes, scenario, arguments.clients)) < run_count for scenario in scenarios)
    # Every shape runs before any is timed, so the compiled code has seen all of them.
    for shape, state in itertools.product(arguments.shapes, states):
        measure_latency(port, Scenario(state, "off"), shape, arguments.warm_up_seconds)
    for scenario, shape in itertools.product(scenarios, arguments.shapes):
        if len(latencies := results.get_latencies(shape, scenario)) < run_count:
            latencies.append(measure_latency(port, scenario, shape, arguments.seconds))
    for scenario in scenarios if needs_rates else []:
        results.get_rates(arguments.shapes, scenario, arguments.clients).append(
            measure_throughput(port, scenario, arguments.shapes, arguments.clients, arguments.throughput_seconds))


def is_baseline_complete(results: Results, run_count: int, arguments: argparse.Namespace) -> bool:
    scenarios = list_scenarios(list(OPENSEARCH_STATES), arguments.caches)
    entries = [results.get_latencies(shape, scenario) for shape in arguments.shapes for scenario in scenarios]
    entries += [results.get_rates(arguments.shapes, scenario, arguments.clients) for scenario in scenarios if arguments.clients > 0]
    return all(len(entry) >= run_count for entry in entries)


def measure_opensearch(directory: Path, results: Results, run_count: int, arguments: argparse.Namespace) -> None:
    port, home = arguments.base_port + 100, directory / "opensearch"
    with run_opensearch(arguments.opensearch_home, home, port):
        for name in dict.fromkeys(map(get_data_set_name, arguments.shapes)):
            load_data_set(port, False, name, list(OPENSEARCH_STATES), home)
        if arguments.load_only:
            return
        measure_node(port, list(OPENSEARCH_STATES), results, run_count, arguments)
        # Concurrent segment search truncates terms in each slice, and deleted documents count in scores until a merge.
        call_api(port, "PUT", "/_cluster/settings", {"transient": {"search.concurrent_segment_search.mode": "none"}})
        for shape in arguments.shapes:
            results.get_answers(shape)[:] = fetch_answers(port, Scenario("sealed", "off"), shape)
        call_api(port, "PUT", "/_cluster/settings", {"transient": {"search.concurrent_segment_search.mode": None}})


def measure_convoy(directory: Path, results: Results, baseline: Results, run_count: int, arguments: argparse.Namespace) -> list[str]:
    """Returns the differences from the answers in baseline."""
    port, home = arguments.base_port, directory / "convoy"
    with run_convoy(arguments.checkout, home, port, arguments.keep_running):
        for name in dict.fromkeys(map(get_data_set_name, arguments.shapes)):
            load_data_set(port, True, name, arguments.states, home)
        if arguments.load_only:
            return []
        measure_node(port, arguments.states, results, run_count, arguments)
        return [f"{shape}, {scenario.state}, caches {scenario.caches}, request {index}: {difference}"
                for scenario, shape in itertools.product(list_scenarios(arguments.states, arguments.caches), arguments.shapes)
                for index, (actual, expected) in enumerate(zip(fetch_answers(port, scenario, shape), baseline.get_answers(shape)))
                if (difference := compare_responses(actual, expected))]


def run_comparison(directory: Path, arguments: argparse.Namespace) -> int:
    convoy, opensearch, differences = Results(), Results(arguments.baseline), []
    for run_count in range(1, arguments.runs + 1):
        if arguments.opensearch_home and not is_baseline_complete(opensearch, run_count, arguments):
            measure_opensearch(directory, opensearch, run_count, arguments)
            if arguments.baseline:
                opensearch.save(arguments.baseline)
        differences += measure_convoy(directory, convoy, opensearch, run_count, arguments)
    if arguments.load_only:
        return 0
    for caches in arguments.caches:
        print_latencies(convoy, opensearch, arguments.shapes, list_scenarios(arguments.states, [caches]))
    if arguments.clients > 0:
        print_rates(convoy, opensearch, arguments.shapes, list_scenarios(arguments.states, arguments.caches), arguments.clients)
    for difference in dict.fromkeys(differences):
        print(f"Different answer: {difference}")
    checked_count = sum(bool(opensearch.get_answers(shape)) for shape in arguments.shapes)
    print(f"\nAnswers of {checked_count} of {len(arguments.shapes)} shapes checked; {len(set(differences))} differ")
    return 1 if differences else 0


def main() -> int:
    arguments = parse_arguments()
    if arguments.directory:
        os.makedirs(arguments.directory, exist_ok=True)
        return run_comparison(arguments.directory.resolve(), arguments)
    with tempfile.TemporaryDirectory(prefix="convoy-queries-") as directory:
        return run_comparison(Path(directory), arguments)


if __name__ == "__main__":
    sys.exit(main())
