"""Dynamic templates that use {dynamic_type} or {name} get 400, although the fields that they would map are valid.

Promise: Dynamic rules follow OpenSearch, and a template may use {name} and {dynamic_type}.
Steps: create one index per template, and write a document whose field the template matches.
Expected, as OpenSearch 3.5 answers: 200 and 201. Actual: each creation gets 400.
--control replaces the placeholders by their values.
"""
import json
import sys

from common import send_request
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv
MAPPINGS = [
    {"type": "{dynamic_type}", "doc_values": False},
    {"type": "{dynamic_type}", "ignore_malformed": True},
    {"type": "keyword", "fields": {"typed": {"type": "{dynamic_type}"}}},
    {"type": "text", "analyzer": "{name}"},
]


def apply_template(port, index, mapping):
    """Returns the status of the index creation if that fails, and otherwise that of the write."""
    body = json.dumps({"mappings": {"dynamic_templates": [{"rule": {"match": "english", "mapping": mapping}}]}})
    if IS_CONTROL:
        body = body.replace("{dynamic_type}", "long").replace("{name}", "english")
    status, response = send_request(port, "PUT", f"/{index}", body, timeout=70)
    if status == 200:
        status, response = send_request(port, "POST", f"/{index}/_doc", {"english": 1}, timeout=70)
    if status not in (201, 400):
        raise RuntimeError(f"index {index} got status {status}: {response}")
    return status


def check_templates(cluster):
    statuses = [apply_template(cluster.get_port("home"), f"grades-{index}", mapping) for index, mapping in enumerate(MAPPINGS)]
    return 400 in statuses, f"status by template: {statuses}"


run_fault_scenario(check_templates, 1, 1)
