"""`_erasure` reports completion while a point in time returns a deleted document of a tail that was rolled back.

Promise: `_erasure` lists each shard that may still hold a deleted document.
Steps: cut the leader off, write a document there and open a point in time. Promote the follower, and delete that id there. Heal.
Expected: home's `_erasure` is pending for as long as the point in time returns the document. Actual: it reports completion.
--control closes the point in time before the merge.
"""
from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, promote_region, read_sources, run_case, wait_for_merge


def run_steps(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/people/_doc/kept", {"card": "public"})
    read_sources(east, "people")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/people/_doc/erased?refresh=true", {"card": "secret"})
    pit = {"id": call_api(home, "POST", "/people/_pit?keep_alive=1h")["id"]}
    if IS_CONTROL:
        call_api(home, "DELETE", "/_pit", pit)
    promote_region(east)
    send_request(east, "DELETE", "/people/_doc/erased", timeout=70)
    cluster.run_command("heal")
    wait_for_merge(east)
    wait_until(lambda: list(read_sources(home, "people")) == ["kept"], 60, "home follows")

    def is_decided() -> bool:
        report = send_request(home, "GET", "/_erasure")[1]
        return report.get("pending") is False or any(shard.get("blocked_by") == "search_context" for shard in report.get("shards", []))

    wait_until(is_decided, 60, "only the point in time can hold the document")
    is_erased = wait_until(lambda: send_request(home, "GET", "/_erasure")[1].get("pending") is False, 20) is not None
    is_readable = "secret" in str(send_request(home, "POST", "/_search?allow_incomplete=true", {"pit": pit})[1])
    send_request(home, "DELETE", "/_pit", pit)
    wait_until(lambda: send_request(home, "GET", "/_erasure")[1].get("pending") is False, 60, "_erasure reports completion")
    return is_erased and is_readable, f"_erasure reported completion: {is_erased}; the point in time returned the document: {is_readable}"


run_case(run_steps, 2)
