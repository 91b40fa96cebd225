"""cardinality counts a value twice if one generation maps it as long and another as unsigned_long.

Promises: Values of different numeric types compare exactly, and cardinality is exact up to 8,192 values.
Steps: write 1, 2 and 3 as long, change the type to unsigned_long, roll over, and write them again.
Expected: 3. Actual: 6.
--control maps both generations as unsigned_long.
"""
from _generations import run_aggregation, write_generations

from common import Cluster
from faults import run_fault_scenario


def check_cardinality(cluster: Cluster) -> tuple[bool, str]:
    port = cluster.get_port("home")
    write_generations(port, [("long", [1, 2, 3]), ("unsigned_long", [1, 2, 3])])
    cardinality = run_aggregation(port, {"cardinality": {"field": "value"}})["value"]
    return cardinality != 3, f"the cardinality of 3 distinct values is {cardinality}"


run_fault_scenario(check_cardinality, 1, 1)
