#!/usr/bin/env python3
"""Promise: an http thread runs only the first 5 ms of a search, and expensive searches do not hold up cheap requests.

Steps: a stream has two generations of 900 keyword fields, which differ in one dynamic field. Eight clients write to another index.
Send one search below 2 KB, whose filters aggregation has 36 fuzzy multi_match queries, up to three times.
The control pads the search to 2.1 KB with spaces, so that it starts on a search thread.
Expected: no write waits for the search.
Before the fix: the http thread compiles the queries, and the writes of its connections wait for as long.
"""
import http.client
import threading
import time

from _limits import Result, encode_json, send_for_status
from _memory import IS_CONTROL, run_case
from common import Cluster, call_api

MAX_WRITE_SECONDS = 3


def write_documents(port: int, latencies: list[float], stop: threading.Event) -> None:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=100)
    deadline = time.monotonic() + 170
    while not stop.wait(0.2) and time.monotonic() < deadline:
        start = time.monotonic()
        connection.request("POST", "/small/_doc", "{}", {"Content-Type": "application/json"})
        connection.getresponse().read()
        latencies.append(time.monotonic() - start)


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    mappings = {"properties": {f"field{index}": {"type": "keyword"} for index in range(900)}}
    call_api(port, "PUT", "/_index_template/events", {"index_patterns": ["events"], "data_stream": {}, "template": {"mappings": mappings}})
    call_api(port, "POST", "/events/_doc", {"@timestamp": 1, "serial": 1})
    call_api(port, "POST", "/events/_rollover")
    call_api(port, "POST", "/small/_doc", {})
    queries = [{"multi_match": {"query": f"Berg{index:03}", "fuzziness": 2}} for index in range(36)]
    body = encode_json({"size": 0, "aggs": {"kinds": {"filters": {"filters": queries}}}}).ljust(2_100 if IS_CONTROL else 0)
    latencies: list[float] = [0]
    stop = threading.Event()
    writers = [threading.Thread(target=write_documents, args=(port, latencies, stop)) for _ in range(8)]
    for writer in writers:
        writer.start()
    search_seconds = 0.0
    for _ in range(3):
        time.sleep(6)
        if min(max(latencies), search_seconds) <= MAX_WRITE_SECONDS:
            start = time.monotonic()
            status = send_for_status(port, "POST", "/events/_search?timeout=1s", body, timeout=90)
            search_seconds = max(search_seconds, time.monotonic() - start)
    stop.set()
    for writer in writers:
        writer.join()
    return min(max(latencies), search_seconds) > MAX_WRITE_SECONDS, (
        f"a search of {len(body)} bytes with timeout=1s got {status} after {search_seconds:.1f} s, and the slowest write took {max(latencies):.1f} s")


run_case(run_scenario)
