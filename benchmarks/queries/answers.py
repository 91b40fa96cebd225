"""Decides whether two search responses give the same answer."""
from __future__ import annotations

import itertools
import math

from client import Json

# Both systems estimate the aggregations with these names. Other floats must agree to 1e-6.
ESTIMATE_TOLERANCES = {"distinct": 0.06, "quantiles": 0.1}
# Convoy's average field length rounds lengths above 40 tokens, which only the orders have. Other keys must agree to 1e-4.
LONG_TEXT_SCORE_TOLERANCE = 5e-3
# These keys depend on generated identifiers or on the number of slices.
IGNORED_KEYS = ("_id", "_index", "doc_count_error_upper_bound")


def find_difference(actual: Json, expected: Json, path: str, tolerance: float = 1e-6) -> str | None:
    """Returns a description of the first difference between two JSON values."""
    if isinstance(actual, dict) and isinstance(expected, dict) and actual.keys() == expected.keys():
        pairs = [(key, actual[key], expected[key]) for key in expected if key not in IGNORED_KEYS]
    elif isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        pairs = list(zip(itertools.count(), actual, expected))
    else:
        types = {type(actual), type(expected)}
        is_inexact = types <= {int, float} and (tolerance > 1e-3 or float in types)
        is_equal = math.isclose(actual, expected, rel_tol=tolerance) if is_inexact else actual == expected
        return None if is_equal else f"{path}: {actual!r:.120}, expected {expected!r:.120}"
    differences = (find_difference(left, right, f"{path}/{key}", ESTIMATE_TOLERANCES.get(key, tolerance)) for key, left, right in pairs)
    return next(filter(None, differences), None)


def list_sort_keys(response: Json) -> list[Json]:
    return [hit.get("sort", hit["_score"]) for hit in response["hits"]["hits"]]


def list_sources(response: Json, hit_count: int) -> list[Json]:
    """Includes each hit's named queries and inner hits."""
    hits = sorted(response["hits"]["hits"][:hit_count], key=lambda hit: hit["_source"]["@timestamp"])
    return [[hit["_source"], sorted(hit.get("matched_queries", [])), hit.get("inner_hits")] for hit in hits]


def compare_responses(actual: Json, expected: Json) -> str | None:
    """Hits with equal keys may have any order, and those that tie with the last hit may be different documents."""
    keys = list_sort_keys(expected)
    tolerance = LONG_TEXT_SCORE_TOLERANCE if any("sort" not in hit and "-orders" in hit["_index"] for hit in expected["hits"]["hits"]) else 1e-4
    untied_count = sum(find_difference(key, keys[-1], "", tolerance) is not None for key in keys)
    return (find_difference(actual["_shards"]["failed"], 0, "failed shards")
            or find_difference(actual["hits"].get("total"), expected["hits"].get("total"), "total")
            or find_difference(list_sort_keys(actual), keys, "keys", tolerance)
            or find_difference(list_sources(actual, untied_count), list_sources(expected, untied_count), "sources")
            or find_difference(actual.get("aggregations"), expected.get("aggregations"), "aggregations"))
