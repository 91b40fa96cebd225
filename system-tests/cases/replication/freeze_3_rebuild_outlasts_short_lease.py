"""A follower's rebuilds do not end while its leader keeps unfreezing the generation, because nothing renews the lease in a new term.

Promise: a follower whose lease has expired copies the shard, and then follows.
Steps: two regions, a lease period of 8 s, and a freeze delay of 1 s. Cut east off until its lease has expired, fill a generation with 2 MB,
and roll it over. Heal the link, with a bandwidth at which a download from its own store takes east about 16 s. Delete one document of that generation every 4 s.
Expected: east is fresh after at most three rebuilds.
--control keeps the default freeze delay, so the leader's shard keeps its term.
"""
import base64
import json
import os
import sys
import time

from common import Cluster, call_api, count_documents, log_message, send_request, wait_until
from faults import count_log_lines, create_streams, list_backing_indices, run_fault_scenario

IS_CONTROL = "--control" in sys.argv
SETTINGS = {"index.retention_lease.period": "8s", "index.compaction.seal_delay": "2s", "index.compaction.erasure_delay": "6s"}
DOCUMENT_COUNT, DOCUMENT_BYTES = 200, 10_000
TIMEOUT_SECONDS, MAX_REBUILD_COUNT = 120, 3


def check_rebuild(cluster: Cluster) -> tuple[bool, str]:
    home, east = cluster.get_port("home"), cluster.get_port("east")
    for port in () if IS_CONTROL else (home, east):
        call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.generation.freeze_delay": "1s"}})
    stream = create_streams(cluster, 1, settings=SETTINGS)[0]
    index = list_backing_indices(home, stream)[0]
    call_api(home, "PUT", f"/{stream}/_mapping", {"properties": {"data": {"type": "keyword", "index": False, "doc_values": False}}})

    def count_leases() -> int:
        return sum(copy.get("retention_leases", 0) for copy in call_api(home, "GET", f"/{index}/_checkpoints")["copies"])

    def is_fresh() -> bool:
        return count_documents(east, index, "max_staleness=2s")[0] == 200

    wait_until(lambda: is_fresh() and count_leases(), 60, "east follows the stream")
    cluster.run_command("partition", "home", "east")
    cluster.run_command("link", "east-store", "east", "--bandwidth", "1mbit")
    if call_api(home, "POST", f"/{stream}/_bulk", "".join(json.dumps({"create": {"_id": str(number)}}) + "\n" + json.dumps(
            {"@timestamp": 1799020800000, "data": base64.b64encode(os.urandom(DOCUMENT_BYTES)).decode()}) + "\n" for number in range(DOCUMENT_COUNT)))["errors"]:
        raise RuntimeError("the bulk has errors")
    call_api(home, "POST", f"/{stream}/_rollover")
    wait_until(lambda: not count_leases(), 90, "the lease expires")
    time.sleep(5)
    cluster.run_command("heal")
    start, rebuild_count = time.monotonic(), 0
    for number in range(TIMEOUT_SECONDS // 4):
        status = send_request(home, "DELETE", f"/{index}/_doc/{number}")[0]
        has_caught_up = wait_until(is_fresh, 4) is not None
        rebuild_count = count_log_lines(cluster, f"rebuild of shard [{index}]", "east")
        log_message(f"delete {status}, leases {count_leases()}, frozen {call_api(home, 'GET', '/_failover')['frozen_indices']}, rebuilds {rebuild_count}")
        if has_caught_up and not rebuild_count:
            raise RuntimeError("east caught up without a rebuild")
        if has_caught_up:
            return rebuild_count > MAX_REBUILD_COUNT, f"east was fresh after {time.monotonic() - start:.0f} s and {rebuild_count} rebuilds"
    summary = f"east was stale for {time.monotonic() - start:.0f} s and {rebuild_count} rebuilds"
    return True, f"{summary}; seconds until it was fresh after the last delete: {wait_until(is_fresh, 90)}"


run_fault_scenario(check_rebuild, 2, 1)
