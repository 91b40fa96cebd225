"""include and exclude of terms miss the documents of a float generation beside a keyword one.

Promise: Beside a keyword, terms compares numbers as text, a fraction as its shortest decimal.
Steps: write 0.1 as float, change the type to keyword, roll over, and write it again. Include and exclude the key of its bucket.
Expected: a bucket of 2 documents, and no bucket. Actual: a bucket of 1 document in both.
--control maps both generations as keyword.
"""
from _generations import run_aggregation, write_generations

from common import Cluster
from faults import run_fault_scenario


def check_buckets(cluster: Cluster) -> tuple[bool, str]:
    port = cluster.get_port("home")
    write_generations(port, [("float", [0.1]), ("keyword", ["0.1"])])
    buckets = {option: run_aggregation(port, {"terms": {"field": "value", option: ["0.1"]}})["buckets"] for option in ("include", "exclude")}
    return buckets != {"include": [{"key": "0.1", "doc_count": 2}], "exclude": []}, f"buckets by option: {buckets}"


run_fault_scenario(check_buckets, 1, 1)
