"""A composite over a double field repeats a bucket if the client spells the after_key without an exponent.

Promises: after_key leads to the next page, and another spelling of a number gives the same result.
Steps: write 0.5 and 1.7990208001234568E18 as double. Read the descending page after the second, spelled as JavaScript and Go do.
Expected: the bucket 0.5. Actual: the bucket 1.7990208001234568E18 again.
--control spells the key with its exponent.
"""
from _generations import IS_CONTROL, run_aggregation, write_generations

from common import Cluster
from faults import run_fault_scenario

VALUE, VALUE_WITHOUT_EXPONENT = 1.7990208001234568e18, 1799020800123456800


def check_page(cluster: Cluster) -> tuple[bool, str]:
    port = cluster.get_port("home")
    write_generations(port, [("double", [0.5, VALUE])])
    page = run_aggregation(port, {"composite": {"sources": [{"value": {"terms": {"field": "value", "order": "desc"}}}],
                                                "after": {"value": VALUE if IS_CONTROL else VALUE_WITHOUT_EXPONENT}}})
    keys = [bucket["key"]["value"] for bucket in page["buckets"]]
    return keys != [0.5], f"the page after {VALUE} has the keys {keys}"


run_fault_scenario(check_page, 1, 1)
