#!/usr/bin/env python3
"""`docvalue_fields` that names one date with two formats returns only the last.

Promise: searches answer as in OpenSearch, and input that would be ignored gets 400 (search.md, api.md).
Expected: both values, or 400.
--control asks for each format in a search of its own.
"""
from scenarios import IS_CONTROL, run_case

from common import Cluster, call_api, send_request


def check_answer(cluster: Cluster, home: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders", {"mappings": {"properties": {"sent": {"type": "date"}}}})
    call_api(home, "PUT", "/orders/_doc/1?refresh=true", {"sent": "2026-05-01T10:00:00Z"})
    entries = [{"field": "sent", "format": date_format} for date_format in ("yyyy", "epoch_second")]
    values = []
    for requested in [[entry] for entry in entries] if IS_CONTROL else [entries]:
        status, response = send_request(home, "POST", "/orders/_search", {"docvalue_fields": requested})
        if status == 400:
            return False, "the search got 400"
        values += response["hits"]["hits"][0]["fields"]["sent"]
    return sorted(values) != ["1777629600", "2026"], f"two formats gave {values}"


run_case(check_answer, region_count=1)
