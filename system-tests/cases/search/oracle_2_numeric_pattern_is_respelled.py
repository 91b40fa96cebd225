"""A prefix, wildcard or query string that is a JSON number is respelled as a double, so it selects other documents.

Promise: Listed queries answer as OpenSearch 3.5 does.
Steps: store five versions in a keyword. Search with the JSON numbers 1.10, 0.0001 and 10000000.5.
Expected, as OpenSearch 3.5 answers: each number stands for its own text. Actual: they stand for "1.1", "1.0E-4" and "1.00000005E7", so
the prefix 1.10 also matches the versions 1.1 and 1.12.
--control sends the same text as JSON strings.
"""
import sys

from common import call_api
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv
VERSIONS = ["0.0001", "1.1", "1.10", "1.12", "10000000.5"]
QUERIES = [
    '{"query": {"prefix": {"version": VALUE}}}',
    '{"query": {"wildcard": {"version": VALUE}}}',
    '{"query": {"query_string": {"default_field": "version", "query": VALUE}}}',
]


def format_query(query, version):
    return query.replace("VALUE", f'"{version}"' if IS_CONTROL else version)


def list_versions(port, body):
    return sorted(hit["_source"]["version"] for hit in call_api(port, "POST", "/releases/_search", body)["hits"]["hits"])


def check_queries(cluster):
    port = cluster.get_port("home")
    call_api(port, "PUT", "/releases", {"mappings": {"properties": {"version": {"type": "keyword"}}}})
    for version in VERSIONS:
        call_api(port, "POST", "/releases/_doc?refresh=true", {"version": version})
    wrong_count = sum(list_versions(port, format_query(query, version)) != [version]
                      for query in QUERIES for version in ("1.10", "0.0001", "10000000.5"))
    return wrong_count > 0, f"{wrong_count} of 9 searches are wrong"


run_fault_scenario(check_queries, 1, 1)
