#!/usr/bin/env python3
"""A tail's put with the highest external version loses against lower ones that the successor has acknowledged in four boots.

Promise: in a merge the higher version wins (documents.md).
Steps: cut home off. It acknowledges version 100 of an id. East is promoted, and acknowledges the versions 1 to 4, with a restart before each but the first. Heal.
Expected: the source of version 100. Actual: that of version 1, under `_version` 100, so that no redelivery corrects it.
--control leaves the restarts out.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_merge


def check_document(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/other", {"offset": 0})
    read_sources(east, "orders")
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders/_doc/1?version=100&version_type=external", {"offset": 100})
    promote_region(east)
    for version in range(1, 5):
        if version > 1 and not IS_CONTROL:
            cluster.run_command("kill", "east-0")
            cluster.run_command("start", "east-0")
        path = f"/orders/_doc/1?version={version}&version_type=external"
        wait_until(lambda path=path, version=version: send_request(east, "PUT", path, {"offset": version})[0] in (200, 201, 409), 90, "east takes a write")
    cluster.run_command("heal")
    wait_for_merge(east)
    source = read_sources(east, "orders")["1"]
    return source != {"offset": 100}, f"the id has {source} with version {call_api(east, 'GET', '/orders/_doc/1')['_version']}"


run_case(check_document, region_count=2)
