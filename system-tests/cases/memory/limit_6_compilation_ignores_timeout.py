#!/usr/bin/env python3
"""Promise: an expired timeout gets 504, a read stops soon after its connection closes, and expensive searches do not hold up cheap ones.

Steps: map 900 keyword fields. Send 20 searches with timeout=2s, each with a filters aggregation of 1,000 fuzzy multi_match
queries over 111 fields. With --simple, the fields are numbers, and the query has 100 simple_query_string clauses of 1,000 prefixes.
The control has one filter, or one clause of 10 prefixes.
Expected: a response to each search, and then an idle node that answers a count.
Before the fix: all search threads compile queries for minutes, and the node answers no count meanwhile.
"""
import sys

from _limits import Result, check_timeout, create_index
from _memory import IS_CONTROL, run_case
from common import Cluster


def run_scenario(cluster: Cluster) -> Result:
    is_simple = "--simple" in sys.argv
    properties = {f"field{index}": {"type": "long" if is_simple else "keyword"} for index in range(900)}
    create_index(cluster.get_port("home"), "events", properties, [{"field1": 1}])
    if is_simple:
        clause = {"simple_query_string": {"query": "a* " * (10 if IS_CONTROL else 1_000)}}
        return check_timeout(cluster, "events", {"query": {"bool": {"should": [clause] * (1 if IS_CONTROL else 100)}}})
    query = {"multi_match": {"query": "delayed shipment", "fuzziness": "AUTO", "fields": ["field1*"]}}
    return check_timeout(cluster, "events", {"size": 0, "aggs": {"kinds": {"filters": {"filters": [query] * (1 if IS_CONTROL else 1_000)}}}})


run_case(run_scenario)
