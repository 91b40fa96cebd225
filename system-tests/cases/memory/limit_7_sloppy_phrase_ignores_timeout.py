#!/usr/bin/env python3
"""Promise: an expired timeout gets 504, a read stops soon after its connection closes, and expensive searches do not hold up cheap ones.

Steps: index one document of 800 KB that repeats a token. Send 20 searches with timeout=2s for a phrase of 500 such tokens
with a slop. The control has a phrase of 2 tokens.
Expected: a response to each search, and then an idle node that answers a count.
Before the fix: all search threads stay in the phrase matcher of that one document, and the node answers no count meanwhile.
"""
from _limits import Result, check_timeout, create_index
from _memory import IS_CONTROL, run_case
from common import Cluster


def run_scenario(cluster: Cluster) -> Result:
    create_index(cluster.get_port("home"), "events", {"note": {"type": "text"}}, [{"note": "0 " * 400_000}])
    return check_timeout(cluster, "events", {"query": {"match_phrase": {"note": {"query": "0 " * (2 if IS_CONTROL else 500), "slop": 1_000}}}})


run_case(run_scenario)
