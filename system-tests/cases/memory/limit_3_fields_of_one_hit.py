#!/usr/bin/env python3
"""Promise: a search that fits no heap budget gets 429, and does not end the process.

Steps: index one document with a text of 3 MB, in a mapping with 500 aliases of that field, and search with "fields": ["*"].
With --format, the document has 100,000 dates instead, and the request gives them a format with a literal of 20,000 characters.
The control has 5 aliases, or a literal of 10 characters.
Expected: 200, 400 or 429.
Before the fix: the node exits with OutOfMemoryError while it builds the fields of the hit.
"""
import sys

from _limits import Result, create_index, send_for_status
from _memory import IS_CONTROL, check_survival, run_case
from common import Cluster


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    selection: object = "*"
    if "--format" in sys.argv:
        create_index(port, "events", {"day": {"type": "date"}}, [{"day": ["2024-01-01"] * 100_000}])
        selection = {"field": "day", "format": "yyyy'" + "x" * (10 if IS_CONTROL else 20_000) + "'"}
    else:
        aliases = {f"alias{index}": {"type": "alias", "path": "note"} for index in range(5 if IS_CONTROL else 500)}
        create_index(port, "events", {"note": {"type": "text"}, **aliases}, [{"note": "word " * 600_000}])
    status = send_for_status(port, "POST", "/events/_search", {"_source": False, "fields": [selection]})
    return check_survival(cluster, f"the search got status {status}")


run_case(run_scenario)
