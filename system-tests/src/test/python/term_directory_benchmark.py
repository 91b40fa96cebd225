#!/usr/bin/env python3
"""Measures the term directory of one node, and checks each answer. See journal/term-directory.md."""

import argparse
import collections
import contextlib
import http.client
import json
import os
import pathlib
import random
import re
import time

from replay_benchmark import FIRST_MILLIS, HOUR_MILLIS, Node

SHIPMENT_HOURS = 72
CHECKED_SHIPMENT_INTERVAL = 20
BULK_SIZE = 5_000
MEASUREMENT_SECONDS = 3


def load_events(node, arguments):
    """Returns the timestamps of some shipments, by (stream, shipment)."""
    timestamps = collections.defaultdict(list)
    active_count = max(1, int(arguments.events / arguments.events_per_shipment))
    for hour in range(arguments.generations):
        lines = []
        for stream in range(arguments.streams):
            if hour > 0:
                node.send_request("POST", f"/events-{stream}/_rollover")
            for number in range(arguments.events):
                millis = FIRST_MILLIS + hour * HOUR_MILLIS + number * HOUR_MILLIS // arguments.events
                shipment = hour * active_count // SHIPMENT_HOURS + random.randrange(active_count)
                if shipment % CHECKED_SHIPMENT_INTERVAL == 0:
                    timestamps[stream, shipment].append(millis)
                lines.append(
                    f'{{"create":{{"_index":"events-{stream}"}}}}\n{{"@timestamp":{millis},'
                    f'"shipment":"S{stream}-{shipment}","vehicle":"V{number * 50 % arguments.events}"}}\n'
                )
        for start in range(0, len(lines), BULK_SIZE):
            body = "".join(lines[start : start + BULK_SIZE])
            if node.send_request("POST", "/_bulk?filter_path=errors", body)["errors"]:
                raise RuntimeError(f"a bulk of hour {hour} has failed items")
    node.send_request("POST", "/_flush")
    return timestamps


def read_metric(connection, name):
    connection.request("GET", "/metrics")
    text = connection.getresponse().read().decode()
    return float(re.search(rf"^convoy_term_directory_{name}\S* (\S+)", text, re.MULTILINE)[1])


def get_indexing_cpu_seconds(node):
    for path in pathlib.Path(f"/proc/{node.process.pid}/task").glob("*/stat"):
        name, fields = path.read_text().rsplit(")", 1)
        if "term-dir" in name:
            return sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")
    raise RuntimeError("the node has no term directory thread")


def measure_lookups(node, connection, timestamps, spans_streams, occurrence):
    """Returns the CPU time per search in microseconds. A should clause bypasses the directory."""
    keys = list(timestamps)
    start_seconds = node.get_cpu_seconds()
    deadline = time.monotonic() + MEASUREMENT_SECONDS
    search_count = 0
    while time.monotonic() < deadline:
        stream, shipment = random.choice(keys)
        query = {"bool": {occurrence: {"term": {"shipment": f"S{stream}-{shipment}"}}}}
        body = json.dumps({"query": query, "size": 20, "sort": {"@timestamp": "desc"}})
        path = f"/events-{'*' if spans_streams else stream}/_search"
        connection.request("POST", path, body.encode(), {"Content-Type": "application/json"})
        hits = json.load(connection.getresponse())["hits"]
        expected = timestamps[stream, shipment][::-1]
        actual = [hit["sort"][0] for hit in hits["hits"]]
        if hits["total"]["value"] != len(expected) or actual != expected[:20]:
            raise RuntimeError(f"{body} returned {hits}, expected the timestamps {expected}")
        search_count += 1
    return (node.get_cpu_seconds() - start_seconds) * 1e6 / search_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher")
    parser.add_argument("--port", type=int, default=19200)
    parser.add_argument("--streams", type=int, default=1)
    parser.add_argument("--generations", type=int, default=168)
    parser.add_argument("--events", type=int, default=50_000, help="per stream and generation")
    parser.add_argument("--events-per-shipment", type=float, default=1.5, help="per generation")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        node = Node(stack, arguments.launcher, arguments.port)
        properties = {field: {"type": "keyword"} for field in ("shipment", "vehicle")}
        template = {"index_patterns": "events-*", "data_stream": {}, "template": {"mappings": {"properties": properties}}}
        node.send_request("PUT", "/_index_template/events", json.dumps(template))
        timestamps = load_events(node, arguments)
        connection = http.client.HTTPConnection("127.0.0.1", node.port)
        while read_metric(connection, "uncovered_copies") > 0:
            time.sleep(1)
        event_count = arguments.streams * arguments.generations * arguments.events
        print(f"size {read_metric(connection, 'bytes') / event_count:.2f} B/event")
        print(f"indexing {get_indexing_cpu_seconds(node) * 1e6 / event_count:.2f} us/event")
        for run in ("warm-up", "warm-up", 1, 2, 3):
            for spans_streams in {False, arguments.streams > 1}:
                used, bypassed = (
                    measure_lookups(node, connection, timestamps, spans_streams, occurrence)
                    for occurrence in ("filter", "should")
                )
                target = "all streams" if spans_streams else "one stream"
                print(f"{run}, {target}: {used:.0f} us, {bypassed:.0f} us without the directory", flush=True)


if __name__ == "__main__":
    main()
