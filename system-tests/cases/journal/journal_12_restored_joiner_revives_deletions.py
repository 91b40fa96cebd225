"""A group member that is restored to before it joined brings back data that was deleted after its adoption.

Promise: A deleted index or document does not return unless a later leader wrote it.
Steps: west is rebuilt empty, takes documents, and is backed up. It joins the group, and home adopts its indices. A client
deletes documents, an index and a stream on home. West is restored from the backup and joins again.
Expected: the deletions stay in force. Actual: the index and the stream are back with their documents.
--control restarts west without the restore.
"""
import time

from _journal import IS_CONTROL, follow_leader, index_documents, list_ids, rebuild_region, save_snapshot

from common import STREAM_TEMPLATE, call_api, is_reconciled, wait_until, write_events
from faults import run_fault_scenario


def check_restored_joiner(cluster):
    home, west = cluster.get_port("home"), cluster.get_port("west")
    call_api(home, "PUT", "/shared/_doc/h", {"serial": 0})
    settings = rebuild_region(cluster, "west")
    for index in ("shared", "own", "dropped"):
        index_documents(west, index, {"a": {"serial": 1}, "b": {"serial": 2}})
    call_api(west, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    write_events(west, "ev-a", range(2), use_ids=True)
    save_snapshot(cluster, "west")
    follow_leader(west, settings, has_group=True)
    wait_until(lambda: len(list_ids(home, "shared,own,dropped,ev-a")[1]) == 9 and is_reconciled(home), 70, "home adopts west's indices")
    for path in ("/shared/_doc/a", "/own/_doc/a", "/dropped", "/_data_stream/ev-a"):
        call_api(home, "DELETE", path)
    cluster.run_command("kill", "west")
    if not IS_CONTROL:
        cluster.restore_data("west")
    cluster.run_command("start", "west")
    if not IS_CONTROL:
        follow_leader(west, settings, has_group=True)
    call_api(home, "PUT", "/marker/_doc/1", {"serial": 0})
    wait_until(lambda: list_ids(west, "marker")[1] == ["1"] and is_reconciled(home), 70, "west follows again")
    time.sleep(5)
    expected = {"shared": ["b", "h"], "own": ["b"], "dropped": [], "ev-a": []}
    wait_until(lambda: list_ids(home, "*")[0] == 200, 30, "a complete read")
    actual = {name: list_ids(home, name + "*")[1] for name in expected}
    return actual != expected, f"ids on home: expected {expected}, actual {actual}"


run_fault_scenario(check_restored_joiner, 3, 1)
