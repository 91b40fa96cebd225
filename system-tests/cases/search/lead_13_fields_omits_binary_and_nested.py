#!/usr/bin/env python3
"""`fields` silently returns nothing for a binary field and for a leaf of a nested field.

Promise: `fields` answers as in OpenSearch, and what is unsupported gets a 400 that names it (search.md, api.md).
Expected: both values, or 400.
--control maps them as a keyword and an object.
"""
from scenarios import IS_CONTROL, run_case

from common import Cluster, call_api, send_request


def check_answer(cluster: Cluster, home: int) -> tuple[bool, str]:
    properties = {"blob": {"type": "keyword" if IS_CONTROL else "binary"},
                  "stops": {"type": "object" if IS_CONTROL else "nested", "properties": {"city": {"type": "keyword"}}}}
    call_api(home, "PUT", "/orders", {"mappings": {"properties": properties}})
    call_api(home, "PUT", "/orders/_doc/1?refresh=true", {"blob": "QUJD", "stops": [{"city": "Bergen"}]})
    status, response = send_request(home, "POST", "/orders/_search", {"fields": ["blob", "stops.city"]})
    fields = str([hit.get("fields") for hit in response.get("hits", {}).get("hits", [])])
    return status != 400 and not ("QUJD" in fields and "Bergen" in fields), f"the search got {status} with the fields {fields}"


run_case(check_answer, region_count=1)
