#!/usr/bin/env python3
"""Measures the CPU time of creates with ids on one node per build. See journal/replayed-events.md."""

import argparse
import collections
import contextlib
import datetime
import http.client
import json
import os
import pathlib
import random
import subprocess
import tempfile
import time
import uuid

STREAM_COUNT = 16
GENERATION_COUNT = 48
EVENTS_PER_GENERATION = 20_000
EVENTS_PER_RUN = 400_000
BULK_SIZE = 500
HOUR_MILLIS = 3_600_000
FIRST_MILLIS = 1_800_000_000_000
RETRY_WINDOW_SECONDS = 600
STREAM_WEIGHTS = [1 / rank for rank in range(1, STREAM_COUNT + 1)]


class Node:
    """One single-node cluster, which is killed when `stack` closes."""

    def __init__(self, stack, launcher, port):
        self.launcher = launcher
        self.port = port
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        config = directory / "node.yaml"
        config.write_text(f"data_dir: data\nhttp: {{port: {port}}}\ntransport: {{port: {port + 1}}}\n")
        self.process = subprocess.Popen(
            [launcher, "node", "--config", config],
            stderr=subprocess.DEVNULL,
            env={**os.environ, "CONVOY_JAVA_OPTS": "-Xmx3g -XX:ActiveProcessorCount=4"},
        )
        stack.callback(self.process.wait)
        stack.callback(self.process.kill)
        self.wait_until_ready()
        template = {"index_patterns": "events-*", "data_stream": {}}
        self.send_request("PUT", "/_index_template/events", json.dumps(template))

    def wait_until_ready(self):
        while self.process.poll() is None:
            with contextlib.suppress(OSError):
                self.send_request("GET", "/_cluster/health")
                return
            time.sleep(0.2)
        raise RuntimeError(f"{self.launcher} exited with {self.process.returncode}")

    def send_request(self, method, path, body=None):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port)) as connection:
            connection.request(method, path, body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            if response.status != 200:
                raise OSError(f"{method} {path} returned {response.status}: {response.read()}")
            return json.load(response)

    def get_cpu_seconds(self):
        fields = pathlib.Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(")")[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def create_events(self, events):
        """Returns the number of items by status."""
        statuses = collections.Counter()
        for start in range(0, len(events), BULK_SIZE):
            response = self.send_request("POST", "/_bulk", "".join(events[start : start + BULK_SIZE]))
            statuses.update(item["create"]["status"] for item in response["items"])
        return statuses


def generate_events(count, hour, late_share=0.0):
    """A late event is up to 48 hours old. One event in 10,000 is from any year up to 2100."""
    events = []
    for number, stream in enumerate(random.choices(range(STREAM_COUNT), STREAM_WEIGHTS, k=count)):
        millis = FIRST_MILLIS + hour * HOUR_MILLIS + number * HOUR_MILLIS // count
        if random.random() < late_share:
            millis -= random.randrange(GENERATION_COUNT * HOUR_MILLIS)
        if random.random() < 1e-4:
            millis = random.randrange(4_100_000_000_000)
        timestamp = datetime.datetime.fromtimestamp(millis / 1000, datetime.timezone.utc)
        action = {"_index": f"events-{stream}", "_id": str(uuid.UUID(int=random.getrandbits(128)))}
        source = {
            "@timestamp": timestamp.isoformat(timespec="milliseconds").replace("+00:00", "Z"),
            "shipment": f"S{random.randrange(1_000_000):07d}",
            "vehicle": f"V{random.randrange(50_000):05d}",
            "status": random.choice(["loaded", "in_transit", "delivered"]),
            "temperature": round(random.gauss(4, 3), 1),
            "battery": random.randrange(100),
        }
        events.append(f"{json.dumps({'create': action})}\n{json.dumps(source)}\n".replace(" ", ""))
    return events


def measure_creates(name, nodes, events, expected_status):
    """The time includes a flush, and so all indexing that the events cause."""
    for node in nodes:
        start_seconds = node.get_cpu_seconds()
        statuses = node.create_events(events)
        node.send_request("POST", "/_flush")
        micros = (node.get_cpu_seconds() - start_seconds) * 1e6 / len(events)
        if statuses != {expected_status: len(events)}:
            raise RuntimeError(f"{name}: expected only {expected_status} but got {statuses}")
        print(f"{name:<24}{micros:6.2f} us/event  {node.launcher}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launchers", nargs="+", help="bin/convoy of each build; the last one replays")
    parser.add_argument("--base-port", type=int, default=19200)
    arguments = parser.parse_args()
    random.seed(1)
    with contextlib.ExitStack() as stack:
        nodes = [
            Node(stack, launcher, arguments.base_port + 2 * position)
            for position, launcher in enumerate(arguments.launchers)
        ]
        history = []
        for hour in range(GENERATION_COUNT):
            events = generate_events(EVENTS_PER_GENERATION, hour)
            history += events
            for node in nodes:
                node.create_events(events)
                for stream in range(STREAM_COUNT):
                    node.send_request("POST", f"/events-{stream}/_rollover")
        time.sleep(RETRY_WINDOW_SECONDS + 20)
        for run in ["warm-up", "run 1", "run 2", "run 3"]:
            live = generate_events(EVENTS_PER_RUN, GENERATION_COUNT)
            measure_creates(f"live, {run}", nodes, live, 201)
            late = generate_events(EVENTS_PER_RUN, GENERATION_COUNT, late_share=0.15)
            measure_creates(f"15% late, {run}", nodes, late, 201)
            start = random.randrange(len(history) - EVENTS_PER_RUN)
            measure_creates(f"replay, {run}", nodes[-1:], history[start : start + EVENTS_PER_RUN], 409)
        for node in nodes:
            for stream in range(STREAM_COUNT):
                node.send_request("POST", f"/events-{stream}/_rollover")
        for run in ["warm-up", "run 1", "run 2", "run 3"]:
            live = generate_events(EVENTS_PER_RUN, GENERATION_COUNT + 1)
            measure_creates(f"in window, {run}", nodes, live, 201)


if __name__ == "__main__":
    main()
