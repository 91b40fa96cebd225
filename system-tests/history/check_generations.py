#!/usr/bin/env python3
"""Searches many frozen and sealed generations by time and by term under faults, while clients add, delete and replay events.

Exit status: 0 if every complete answer is as fresh as it reports, 1 if one is not, 2 on a setup error.
"""
import argparse
import collections
import concurrent.futures
import dataclasses
import itertools
import json
import math
import os
import pathlib
import random
import sys
import threading
import time
import traceback

ROOT_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
os.environ.setdefault("CONVOY", str(ROOT_DIRECTORY / "bin/convoy"))
sys.path.append(str(ROOT_DIRECTORY / "system-tests/cases/lib"))

from clients import create_targets  # noqa: E402
from common import call_api, is_writable, log_message, send_request, start_cluster, wait_until  # noqa: E402
from fault_schedule import DISK_FAULTS, NODE_FAULTS, REGION_FAULTS, FaultSchedule  # noqa: E402

STREAMS = ("gen-a", "gen-b")
FIRST_MILLIS, STEP_MILLIS = 1_700_000_000_000, 60_000
SHIPMENT_COUNT, MAX_HIT_COUNT, SEARCH_THREAD_COUNT = 200, 2000, 3


@dataclasses.dataclass
class Event:
    """The times are those of time.monotonic, and infinite until they happen. Only events with odd serials are deleted."""
    serial: int
    stream: str
    millis: int
    shipment: str
    has_client_id: bool
    path: str = ""
    create_end: float = math.inf
    delete_start: float = math.inf
    delete_end: float = math.inf

    def format_create(self):
        action = {"_index": self.stream, **({"_id": f"c{self.serial}"} if self.has_client_id else {})}
        source = {"@timestamp": self.millis, "serial": self.serial, "shipment": self.shipment}
        return json.dumps({"create": action}) + "\n" + json.dumps(source) + "\n"


class ErasingSchedule(FaultSchedule):
    """A killed node sometimes returns with an empty disk, if its cluster was green."""

    def run_commands(self, commands):
        for command in commands:
            is_node = any(node["name"] == command[-1] for node in self.nodes)
            erases = command[0] == "kill" and is_node and self.generator.random() < 0.4 and self.is_green(command[1])
            self.cluster.run_command(*command)
            if erases:
                log_message("erasing", command[1])
                self.cluster.erase_data(command[1])

    def is_green(self, name):
        return send_request(self.cluster.get_port(name), "GET", "/_cluster/health")[1].get("status") == "green"


class Workload:
    def __init__(self, nodes, schedule):
        self.nodes, self.schedule = nodes, schedule
        self.events, self.violations, self.counts = [], [], collections.Counter()
        self.stop_event = threading.Event()
        self.last_write = None

    def select_leader_port(self):
        """Sometimes returns another region's port, so that a successor gets writes before the regions converge."""
        leader = self.schedule.leader
        return random.choice([node for node in self.nodes if node["region"] == leader or random.random() < 0.4])["port"]

    def create_events(self):
        serials = itertools.count()
        while not self.stop_event.wait(0.15):
            batch = [Event(serial, random.choice(STREAMS),
                           FIRST_MILLIS + STEP_MILLIS * (serial if random.random() < 0.97 else random.randint(0, serial)),
                           f"s{random.randrange(SHIPMENT_COUNT)}", random.random() < 0.5) for serial in itertools.islice(serials, 6)]
            self.events.extend(batch)
            response = send_request(self.select_leader_port(), "POST", "/_bulk?timeout=2s", "".join(map(Event.format_create, batch)), 4)[1]
            for event, item in zip(batch, response.get("items", [])):
                self.counts[f"create {item['create']['status']}"] += 1
                if item["create"]["status"] == 201:
                    event.path, event.create_end = "/{_index}/_doc/{_id}".format(**item["create"]), time.monotonic()
                    self.last_write = (event, response.get("_checkpoint"))

    def change_old_events(self):
        while not self.stop_event.wait(random.uniform(0.1, 1.2)):
            event = random.choice(self.events or [None])
            if not event or not event.path or event.delete_start < math.inf:
                continue
            if event.serial % 2:
                event.delete_start = time.monotonic()
                status, response = send_request(self.select_leader_port(), "DELETE", event.path + "?timeout=3s", timeout=5)
                self.counts[f"delete {status}"] += 1
                if response.get("result") == "deleted":
                    event.delete_end = time.monotonic()
                    self.last_write = (event, response.get("_checkpoint"))
            elif event.has_client_id:
                response = send_request(self.select_leader_port(), "POST", "/_bulk?timeout=2s", event.format_create(), 4)[1]
                self.counts.update(f"replay {item['create']['status']}" for item in response.get("items", []))

    def roll_over_streams(self):
        while not self.stop_event.wait(2):
            send_request(self.select_leader_port(), "POST", f"/{random.choice(STREAMS)}/_rollover", timeout=3)
            event = random.choice(self.events or [None])
            if event and event.path and random.random() < 0.4:
                send_request(self.select_leader_port(), "POST", f"/{event.path.split('/')[1]}/_forcemerge", timeout=1)

    def send_searches(self):
        while not self.stop_event.wait(0.05):
            written, token = self.last_write or (None, None)
            parameters = random.choice(["", "max_staleness=0", "max_staleness=0", "max_staleness=2s", "preference=x"]
                                       + [f"min_checkpoint={token}"] * bool(token))
            center = written.millis if written and random.random() < 0.5 else FIRST_MILLIS + STEP_MILLIS * random.randint(0, len(self.events))
            radius = STEP_MILLIS * random.choice([0, 10, 100, 800])
            shipment = random.choice([None, None, f"s{random.randrange(SHIPMENT_COUNT)}"])
            window = random.choice([(center - radius, center + radius), *[None] * bool(shipment)])
            self.check_search(random.choice(self.nodes), random.choice([STREAMS, STREAMS[:1], STREAMS[1:]]), window, shipment,
                              random.choice([3, MAX_HIT_COUNT]), parameters, written if "min_checkpoint" in parameters else None)

    def check_search(self, node, streams, window, shipment, size, parameters, token_event=None):
        """Returns whether the answer was complete. The write of token_event must be visible whatever the staleness."""
        filters = [{"range": {"@timestamp": {"gte": window[0], "lte": window[1]}}}] if window else []
        filters += [{"term": {"shipment": shipment}}] if shipment else []
        body = {"query": {"bool": {"filter": filters}}, "sort": {"@timestamp": "desc"}, "size": size, "track_total_hits": True}
        start = time.monotonic()
        status, response = send_request(node["port"], "POST", f"/{','.join(streams)}/_search?{parameters}", body, 4)
        end, freshness = time.monotonic(), response.get("_freshness", {})
        is_complete = status == 200 and not freshness.get("incomplete")
        self.counts[f"search {status}" + " incomplete" * (status == 200 and not is_complete)] += 1
        if not is_complete:
            return False
        # The staleness is measured during the request, so the start gives the weaker bound.
        fresh_time = start - (0 if parameters == "max_staleness=0" else freshness["staleness_ms"] / 1000 + 0.002)
        hits, total = response["hits"]["hits"], response["hits"]["total"]["value"]
        serials = collections.Counter(hit["_source"]["serial"] for hit in hits)
        matches = [event for event in list(self.events) if event.stream in streams and shipment in (None, event.shipment)
                   and (not window or window[0] <= event.millis <= window[1])]
        required = [event for event in matches if (event.create_end < fresh_time or event is token_event) and event.delete_start > end]
        allowed = {event.serial for event in matches if event.delete_end >= (start if event is token_event else fresh_time)}
        min_millis = hits[-1]["sort"][0] if len(hits) == size else -math.inf
        may_repeat = freshness.get("may_have_duplicates")
        errors = {"missing": [event for event in required if event.millis > min_millis and event.serial not in serials],
                  "unexpected": [self.events[serial] for serial in serials if serial not in allowed],
                  "repeated": [self.events[serial] for serial, count in serials.items() if count > 1 and not may_repeat],
                  "total": [total] * (total < len(required) or (total > len(allowed) and not may_repeat) or min(total, size) != len(hits))}
        for kind, values in errors.items():
            if values:
                self.violations.append(f"{kind} {values[:2]} of {len(values)}: {node['name']} from {start:.3f} to {end:.3f}, "
                                       f"{streams} {window} {shipment} {parameters[:20]} {freshness}")
        return True


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--regions", type=int, default=2, choices=(1, 2, 3))
    parser.add_argument("--nodes", type=int, default=3, help="nodes per region; node faults need at least 3")
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=("none", *NODE_FAULTS, *REGION_FAULTS, *DISK_FAULTS))
    return parser.parse_args()


def run_workload(cluster, arguments):
    nodes = [{"name": node["name"], "region": node["name"].split("-")[0], "port": cluster.get_port(node["name"])}
             for node in cluster.list_nodes()]
    wait_until(lambda: is_writable(nodes[0]["port"]), 60, "home is writable")
    # FaultSchedule reads these targets to detect convergence.
    create_targets(nodes[0]["port"], {})
    call_api(nodes[0]["port"], "PUT", "/_index_template/gen", {"index_patterns": ["gen-*"], "data_stream": {}, "template": {
        "settings": {"number_of_shards": 2}, "mappings": {"properties": {"shipment": {"type": "keyword"}, "serial": {"type": "long"}}}}})
    for stream in STREAMS:
        call_api(nodes[0]["port"], "PUT", f"/_data_stream/{stream}")
    for node in nodes:
        call_api(node["port"], "PUT", "/_cluster/settings", {"persistent": {"cluster.generation.freeze_delay": "1s"}})
    schedule = ErasingSchedule(cluster, nodes, arguments.seed)
    schedule.wait_for_convergence()
    workload = Workload(nodes, schedule)
    tasks = [workload.create_events, workload.change_old_events, workload.roll_over_streams, *[workload.send_searches] * SEARCH_THREAD_COUNT]
    with concurrent.futures.ThreadPoolExecutor(len(tasks)) as executor:
        futures = [executor.submit(task) for task in tasks]
        try:
            time.sleep(20)
            default_faults = NODE_FAULTS * (arguments.nodes >= 3) + REGION_FAULTS * (arguments.regions > 1)
            schedule.inject_faults(arguments.faults or default_faults or ["none"], arguments.seconds)
        finally:
            workload.stop_event.set()
            print(*workload.violations[:20], sep="\n")
        for future in futures:
            future.result()
    schedule.wait_for_convergence()
    for node, first_serial in itertools.product(nodes, range(0, len(workload.events), 200)):
        window = (FIRST_MILLIS + STEP_MILLIS * first_serial, FIRST_MILLIS + STEP_MILLIS * (first_serial + 199))
        wait_until(lambda node=node, window=window: workload.check_search(node, STREAMS, window, None, MAX_HIT_COUNT, "max_staleness=0"),
                   120, f"{node['name']} gives a complete answer")
    if not workload.counts["create 201"] or not workload.counts["delete 200"]:
        raise RuntimeError(f"no create or no delete was acknowledged: {workload.counts}")
    print(*workload.violations[-5:], dict(sorted(workload.counts.items())), sep="\n")
    print(f"{'VIOLATION' if workload.violations else 'OK'}: {len(workload.violations)} violations")
    return int(bool(workload.violations))


if __name__ == "__main__":
    try:
        parsed_arguments = parse_arguments()
        with start_cluster(parsed_arguments.regions, parsed_arguments.nodes) as started_cluster:
            print("cluster directory:", started_cluster.directory, flush=True)
            sys.exit(run_workload(started_cluster, parsed_arguments))
    except Exception as error:
        traceback.print_exc()
        print("SETUP ERROR:", repr(error))
        sys.exit(2)
