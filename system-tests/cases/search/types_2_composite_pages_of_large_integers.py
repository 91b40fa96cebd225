"""The pages of a composite repeat or skip buckets if a long above 2^53 lies beside a double generation.

Promises: Values of different numeric types compare exactly, and after_key leads to the next page.
Steps: write three nanosecond timestamps as long, one of which a double holds exactly. Change the type to double, roll over and write 0.5.
Read the composite in pages of one bucket, in both orders.
Expected: the buckets of a single page. Actual: one order repeats a bucket without end.
--control maps both generations as double.
"""
from _generations import list_composite_buckets, write_generations

from common import Cluster
from faults import run_fault_scenario

# A multiple of 256, whose shortest decimal as a double is 1.7990208001234568E18.
EXACT_DOUBLE = 1799020800123456768


def check_pages(cluster: Cluster) -> tuple[bool, str]:
    port = cluster.get_port("home")
    write_generations(port, [("long", [EXACT_DOUBLE - 1001, EXACT_DOUBLE, EXACT_DOUBLE + 1]), ("double", [0.5])])
    pages = {order: list_composite_buckets(port, order, 1) for order in ("asc", "desc")}
    return any(buckets != list_composite_buckets(port, order, 100) for order, buckets in pages.items()), f"paged buckets by order: {pages}"


run_fault_scenario(check_pages, 1, 1)
