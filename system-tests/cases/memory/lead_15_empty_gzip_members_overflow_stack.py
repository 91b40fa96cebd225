#!/usr/bin/env python3
"""A valid gzip body of 50,000 empty members and a query gets 500 with a StackOverflowError.

Promise: every endpoint takes gzip, and a request past a limit gets 400 or 413 (api.md, limits.md).
Expected: 200, 400 or 413.
--control sends 5 empty members.
"""
import gzip
import http.client

from scenarios import IS_CONTROL, run_case

from common import Cluster, call_api


def check_answer(cluster: Cluster, home: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/1", {"n": 1})
    connection = http.client.HTTPConnection("127.0.0.1", home, timeout=30)
    connection.request("POST", "/orders/_search", gzip.compress(b"") * (5 if IS_CONTROL else 50_000) + gzip.compress(b"{}"),
                       {"Content-Type": "application/json", "Content-Encoding": "gzip"})
    response = connection.getresponse()
    return response.status not in (200, 400, 413), f"the search got {response.status} {response.read()[:120]!r}"


run_case(check_answer, region_count=1)
