"""Promise: a deleted index or template does not return, and a replaced policy stays replaced.

Steps: without a group, east is cut off. Home deletes the index `orders` and a template and extends a policy from 1d to 365d.
The follower's setup request, `PUT /_ccr/auto_follow/NAME`, is sent to home with remote_cluster east. The partition heals.
Expected: the request is refused or has no effect on the catalog. Actual: 200, and all three changes are undone.
--control omits the request.
"""
import time

from _catalog import IS_CONTROL, list_hits, put_documents, put_policy, put_stream_template, run_case, wait_for_count

from common import call_api, is_writable, send_request, wait_until


def run_steps(cluster, home, east):
    put_policy(home, "keep", "1d")
    put_stream_template(home)
    put_documents(home, "other", [0], "home")
    put_documents(home, "orders", range(10), "home")
    wait_for_count(east, "orders", 10)
    cluster.run_command("partition", "home", "east")
    call_api(home, "DELETE", "/orders")
    call_api(home, "DELETE", "/_index_template/events")
    put_policy(home, "keep", "365d")
    status = None
    if not IS_CONTROL:
        status = send_request(home, "PUT", "/_ccr/auto_follow/east", {"remote_cluster": "east", "leader_index_patterns": ["*"]})[0]
    cluster.run_command("heal")
    wait_until(lambda: is_writable(home), 40, "home is writable")
    time.sleep(10)
    document_count = len(list_hits(home, "orders*"))
    template_status = send_request(home, "GET", "/_index_template/events")[0]
    min_age = call_api(home, "GET", "/_ilm/policy/keep")["keep"]["policy"]["phases"]["delete"]["min_age"]
    return (document_count > 0 or template_status == 200 or min_age != "365d",
            f"the pattern got {status}; the deleted index has {document_count} documents, the deleted template answers {template_status}, min_age is {min_age}")


run_case(run_steps)
