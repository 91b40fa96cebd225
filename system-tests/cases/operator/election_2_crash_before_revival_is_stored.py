"""Promise: after `_trust_local_log`, a controller that returns with lost changes moves its files aside and copies the metadata.

Steps: three controllers. S misses 30 catalog changes, R stops cleanly, and E loses its Raft files. Send `_trust_local_log` to S and E.
S wins the election and is killed before it has written `raft/members`. Start S and R, and repeat the call if the cluster waits.
Create a template, and kill E.
Expected: R moves its files to raft-abandoned-*, and S and R take a catalog change. Actual: R keeps the abandoned snapshot.
--control kills S after the write.
"""
import glob
import pathlib
import shutil

from _operations import IS_CONTROL, get_raft_leader, run_case, start_nodes, wait_for_green
from _revivals import get_last_index, put_templates, trust_log

from common import send_request, wait_until

SEGMENT_HEADER_BYTES = 8


def has_written_entry(node, index):
    """Returns whether the Raft log segment that begins at `index` has an entry. Ratis preallocates segments with zeros."""
    paths = pathlib.Path(node.data_directory, "raft").rglob(f"log_inprogress_{index}")
    return any(len(path.read_bytes().rstrip(b"\0")) > SEGMENT_HEADER_BYTES for path in paths)


def run_steps(deployment):
    nodes = deployment.create_nodes(3, 3)
    start_nodes(nodes)
    wait_for_green(nodes[0].port)
    leader_name = get_raft_leader(nodes[0].port)
    survivor, returning, emptied = sorted(nodes, key=lambda node: node.name == leader_name)
    wait_until(lambda: get_last_index(survivor) == get_last_index(emptied), 30, "the survivor has the log")
    survivor.kill()
    put_templates(returning, "missed", 30)
    returning.stop()
    emptied.kill()
    shutil.rmtree(emptied.data_directory + "/raft")
    survivor.start()
    emptied.start()
    wait_until(lambda: get_last_index(survivor) > 0, 90, "the survivor opens its port")
    base_index = get_last_index(survivor)
    temporary_path = pathlib.Path(survivor.data_directory, "raft", "members.tmp")
    if not IS_CONTROL:
        temporary_path.mkdir()
    trust_log(emptied)
    trust_log(survivor)
    wait_until(lambda: get_last_index(emptied if IS_CONTROL else survivor) > base_index, 40, "the survivor wins the election")
    # The status includes entries that are still in memory. Without this one, R wins the next election and has lost nothing.
    wait_until(lambda: has_written_entry(survivor, base_index + 1), 20, "the survivor writes the first entry of its term")
    survivor.kill()
    if not IS_CONTROL:
        temporary_path.rmdir()
    survivor.start()
    returning.start()
    if wait_until(lambda: all(node.has_joined() for node in nodes), 20) is None:
        trust_log(survivor)
    if wait_until(survivor.has_joined, 60) is None:
        return True, "the cluster did not start after the second _trust_local_log"
    put_templates(survivor, "later", 1)
    is_abandoned = wait_until(lambda: glob.glob(returning.data_directory + "/raft-abandoned-*"), 20) is not None
    wait_until(lambda: get_last_index(returning) == get_last_index(survivor), 30)
    emptied.kill()
    status = send_request(survivor.port, "PUT", "/_index_template/last", {"index_patterns": ["last"]}, timeout=40)[0]
    return not is_abandoned or status != 200, f"R moved its files aside: {is_abandoned}; without E, a catalog change got {status}"


run_case(run_steps)
