"""Descending pages of a composite skip the bucket 2^63 - 1 after the bucket 2^63, beside a long generation.

Promises: Values of different numeric types compare exactly, and after_key leads to the next page.
Steps: write 5 as long, change the type to unsigned_long, roll over, and write 2^63 - 1 and 2^63. Read descending pages of one bucket.
Expected: three buckets. Actual: two.
--control maps both generations as unsigned_long.
"""
from _generations import list_composite_buckets, write_generations

from common import Cluster
from faults import run_fault_scenario


def check_pages(cluster: Cluster) -> tuple[bool, str]:
    port = cluster.get_port("home")
    write_generations(port, [("long", [5]), ("unsigned_long", [2**63 - 1, 2**63])])
    buckets = list_composite_buckets(port, "desc", 1)
    return buckets != [(2**63, 1), (2**63 - 1, 1), (5, 1)], f"paged buckets: {buckets}"


run_fault_scenario(check_pages, 1, 1)
