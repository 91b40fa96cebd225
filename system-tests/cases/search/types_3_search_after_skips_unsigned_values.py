"""search_after skips unsigned_long values near 2^63 if another generation maps the field as long.

Promise: Values of different numeric types compare exactly, and search_after continues correctly.
Steps: write 5 as long, change the type to unsigned_long, roll over, and write five values from 2^63 - 1 on. Read pages of one hit.
Expected: the serials 1 to 6. Actual: those of 2^63 to 2^63 + 2 are missing.
--control maps both generations as unsigned_long.
"""
from _generations import MAX_PAGE_COUNT, write_generations

from common import Cluster, call_api
from faults import run_fault_scenario


def check_pages(cluster: Cluster) -> tuple[bool, str]:
    port = cluster.get_port("home")
    write_generations(port, [("long", [5]), ("unsigned_long", [2**63 - 1, 2**63, 2**63 + 1, 2**63 + 2, 2**64 - 2])])
    body, serials = {"size": 1, "sort": ["value", "serial"]}, []
    while len(serials) < MAX_PAGE_COUNT and (hits := call_api(port, "POST", "/readings/_search", body)["hits"]["hits"]):
        serials.append(hits[0]["_source"]["serial"])
        body["search_after"] = hits[0]["sort"]
    return serials != [1, 2, 3, 4, 5, 6], f"the pages have the serials {serials} of 1 to 6"


run_fault_scenario(check_pages, 1, 1)
