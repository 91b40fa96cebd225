#!/usr/bin/env python3
"""An event that a rollover sends on to a strict generation gets 400, but has added its field to the previous generation.

Promise: a write that gets 400 stores nothing (api.md). mappings.md lists this race as an exception.
Steps: in each round, the template becomes strict, and the stream rolls over while clients send events with ids and one new field each.
Expected: no mapping has the field of an event that got 400.
--control rolls over before the events are sent. This case depends on timing.
"""
import concurrent.futures

from scenarios import IS_CONTROL, require_condition, run_case

from common import Cluster, call_api, send_request

ROUND_COUNT, CLIENT_COUNT, EVENTS_PER_ROUND = 25, 8, 40


def check_fields(cluster: Cluster, home: int) -> tuple[bool, str]:
    def put_template(dynamic: object) -> None:
        call_api(home, "PUT", "/_index_template/ev", {"index_patterns": ["ev-*"], "data_stream": {}, "template": {
            "mappings": {"dynamic": dynamic, "properties": {"@timestamp": {"type": "date"}}}}})

    def create_event(stream: str, number: int) -> int:
        return send_request(home, "PUT", f"/{stream}/_create/{number}", {"@timestamp": 1799020800000, f"own_{number}": 1}, timeout=70)[0]

    rejected_count = mapped_count = 0
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
        for stream in (f"ev-{number}" for number in range(ROUND_COUNT)):
            put_template(True)
            call_api(home, "PUT", f"/_data_stream/{stream}")
            put_template("strict")
            if IS_CONTROL:
                call_api(home, "POST", f"/{stream}/_rollover")
            futures = [pool.submit(create_event, stream, number) for number in range(EVENTS_PER_ROUND)]
            futures[CLIENT_COUNT // 2].result()
            call_api(home, "POST", f"/{stream}/_rollover")
            rejected = {f"own_{number}" for number, future in enumerate(futures) if future.result() == 400}
            fields = {name for index in call_api(home, "GET", f"/{stream}/_mapping").values() for name in index["mappings"]["properties"]}
            rejected_count += len(rejected)
            mapped_count += len(rejected & fields)
    require_condition(rejected_count > 0, "some events are rejected")
    return mapped_count > 0, f"{mapped_count} of {rejected_count} rejected events have added their field"


run_case(check_fields, region_count=1)
