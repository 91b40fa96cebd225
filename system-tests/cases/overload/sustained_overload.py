#!/usr/bin/env python3
"""Offers a group of three regions of three nodes a multiple of its measured capacity, and checks that it recovers unaided.

    taskset -c 0-7 sustained_overload.py [--factor 3] [--seconds 300] [--streams 400] [--regions 3] [--rollover]

It reads CONVOY and BASE_PORT, needs system-tests/cases/lib on PYTHONPATH, and takes about nine minutes. CI does not run it.
Violations: a process exits, the epoch changes, a region elects more than one primary per ten streams or one Raft leader per minute,
a rollover fails, the cluster is not green, fresh and writable within RECOVERY_TIMEOUT_SECONDS, or a node lacks an acknowledged event
or holds a refused one.
"""
import argparse
import asyncio
import collections
import os
import re
import resource
import time

from _open_loop import LoadGenerator

from common import call_api, is_writable, log_message, send_request, wait_until
from faults import count_log_lines, create_streams, get_health, run_fault_scenario

REGIONS = ("home", "east", "west")
RECOVERY_TIMEOUT_SECONDS = 300
BULKS_PER_PAGE = 5000


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--factor", type=float, default=3, help="the offered rate, as a multiple of the capacity")
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--streams", type=int, default=400)
    parser.add_argument("--regions", type=int, choices=(1, 3), default=3, help="a single region also gets the searches")
    parser.add_argument("--rollover", action="store_true", help="roll every stream over at once, halfway through the overload")
    return parser.parse_args()


def list_ports(cluster, region=""):
    return [cluster.get_port(node["name"]) for node in cluster.list_nodes(region)]


async def count_elections(cluster, load):
    counts = collections.Counter()
    for region in REGIONS:
        counts[f"{region} Raft"] = count_log_lines(cluster, "leading the controllers in Raft term", region)
        for port in list_ports(cluster, region):
            metrics = (await load.send_request(port, "GET", "/metrics"))[1].decode()
            counts[region] += sum(int(float(count)) for count in re.findall(r'replication_events_total.*type="election".* (\S+)', metrics))
    return counts


async def measure_capacity(load):
    """Returns the highest acknowledged rate of closed loops of several sizes, after a warm-up."""
    await load.run_closed_loop(8, 45)
    rates = []
    for client_count in (8, 16, 32):
        start = time.monotonic()
        await load.run_closed_loop(client_count, 12)
        summary = load.summarize_interval(start, time.monotonic())
        log_message(f"{client_count} clients", summary)
        rates.append(summary["events_per_second"])
    return max(rates)


async def report_progress(load, seconds):
    for _ in range(seconds // 30):
        start = time.monotonic()
        await asyncio.sleep(30)
        log_message(load.summarize_interval(start, time.monotonic()))


async def roll_streams_over(load, delay_seconds):
    await asyncio.sleep(delay_seconds)
    start = time.monotonic()
    responses = await asyncio.gather(*(load.send_request(load.write_ports[index % len(load.write_ports)], "POST", f"/{stream}/_rollover")
                                       for index, stream in enumerate(load.streams)))
    statuses = collections.Counter(status for status, _ in responses)
    log_message(f"ROLLOVERS {dict(statuses)} in {time.monotonic() - start:.1f} s")
    return statuses


def count_wrong_bulks(load, port):
    """Compares the count and the sum of serials of each bulk on the node's own copies with the bulk's response."""
    stored = {}
    for low in range(0, load.bulk_count, BULKS_PER_PAGE):
        response = call_api(port, "POST", "/ev-*/_search?max_staleness=2s&preference=_local&timeout=60s", {
            "size": 0, "query": {"range": {"bulk": {"gte": low, "lt": low + BULKS_PER_PAGE}}},
            "aggs": {"bulks": {"terms": {"field": "bulk", "size": BULKS_PER_PAGE}, "aggs": {"serials": {"sum": {"field": "serial"}}}}}})
        stored.update({bucket["key"]: (bucket["doc_count"], bucket["serials"]["value"])
                       for bucket in response["aggregations"]["bulks"]["buckets"]})

    def is_correct(bulk):
        count, serial_sum = stored.get(bulk.number, (0, 0))
        excess_count = count - bulk.statuses[201]
        return 0 < excess_count <= bulk.indeterminate_count or (excess_count, serial_sum) == (0, bulk.acknowledged_sum)

    return sum(not is_correct(bulk) for bulk in load.bulks)


async def run_overload(cluster, arguments):
    ports, write_ports = list_ports(cluster), list_ports(cluster, "home")
    wait_until(lambda: is_writable(ports[0]), 60, "home is writable")
    load = LoadGenerator(create_streams(cluster, arguments.streams), write_ports, ports[len(write_ports):] or write_ports)
    epoch, earlier_elections = call_api(ports[0], "GET", "/_failover")["epoch"], await count_elections(cluster, load)
    capacity = await measure_capacity(load)
    log_message(f"CAPACITY {capacity} events/s; offering {capacity * arguments.factor:.0f} for {arguments.seconds} s")

    start = time.monotonic()
    rollovers = asyncio.ensure_future(roll_streams_over(load, arguments.seconds / 2)) if arguments.rollover else None
    await asyncio.gather(load.run_open_loop(capacity * arguments.factor, arguments.seconds), report_progress(load, arguments.seconds))
    log_message("OVERLOAD", load.summarize_interval(start, time.monotonic()))
    log_message(f"unsent bulks {load.unsent_count}, longest send delay {load.max_send_delay:.1f} s, load average {os.getloadavg()[1]:.0f}")
    for reason, count in load.error_reasons.most_common(12):
        log_message(count, reason)
    violations = [f"rollovers were answered {dict(rollovers.result())}"] if rollovers and set(await rollovers) != {200} else []

    def has_recovered():
        return all(map(is_writable, write_ports)) and all(
            get_health(port) == "green" and send_request(port, "GET", "/ev-*/_count?max_staleness=2s")[0] == 200 for port in ports)

    stopped_ports = [port for port in ports if send_request(port, "GET", "/")[0] == -1]
    if stopped_ports:
        return True, f"the nodes on ports {stopped_ports} have exited"
    if wait_until(has_recovered, RECOVERY_TIMEOUT_SECONDS) is None:
        return True, f"no recovery within {RECOVERY_TIMEOUT_SECONDS} s: {send_request(ports[0], 'GET', '/_failover')[1]}"
    log_message(f"RECOVERED {time.monotonic() - start - arguments.seconds:.0f} s after the last send time")
    start = time.monotonic()
    await load.run_open_loop(capacity / 3, 15)
    summary = load.summarize_interval(start, time.monotonic())
    log_message("AFTERWARDS", summary)
    if set(summary["items"]) != {201} or set(summary["searches"]) != {200}:
        violations.append("requests failed at a third of the capacity")

    elections = await count_elections(cluster, load) - earlier_elections
    if any(elections[region] > arguments.streams / 10 or elections[f"{region} Raft"] > arguments.seconds / 60 for region in REGIONS):
        violations.append("too many elections")
    if {call_api(port, "GET", "/_failover")["epoch"] for port in ports} != {epoch}:
        violations.append("the epoch changed")
    await asyncio.sleep(2)
    wrong_counts = [count_wrong_bulks(load, port) for port in ports]
    if any(wrong_counts):
        violations.append("stored events differ from the responses")
    return bool(violations), "; ".join([*violations, f"elections {dict(elections)}", f"wrong bulks by node {wrong_counts}",
                                        f"{sum(bulk.statuses[201] for bulk in load.bulks)} events acknowledged"])


def run_program():
    arguments = parse_arguments()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    run_fault_scenario(lambda cluster: asyncio.run(run_overload(cluster, arguments)), arguments.regions, 3)


run_program()
