#!/usr/bin/env python3
"""A read with min_checkpoint that meets a damaged segment does not report the copy.

Promise: a faulty disk never changes an answer, and a copy whose read fails is set aside and replaced (damage.md).
Steps: three nodes. Flush `orders`, and restart a backup's node. Invert one byte in each KiB of its segment's body. Read there with the token.
Expected: every read has both documents, the copy is set aside within 10 s, and its file is released.
--control reads without the token.
"""
import glob
import os
import struct
import time

from scenarios import IS_CONTROL, flip_byte, require_condition, run_case, wait_for_green

from common import Cluster, call_api, send_request, wait_until


def check_token_read(cluster: Cluster, home: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/1", {"n": 1})
    token = call_api(home, "PUT", "/orders/_doc/2?refresh=true", {"n": 2})["_checkpoint"]
    wait_for_green(home)
    call_api(home, "POST", "/orders/_flush")
    backup = cluster.list_nodes(call_api(home, "GET", "/orders/_checkpoints")["copies"][1]["node"])[0]
    cluster.run_command("down")
    cluster.run_command("up")
    port = cluster.get_port(backup["name"])
    wait_for_green(port)
    time.sleep(10)
    segments = glob.glob(backup["data_dir"] + "/**/*.segment", recursive=True)
    require_condition(len(segments) == 1, f"the backup has one segment, but has {segments}")
    with open(segments[0], "rb") as file:
        content = file.read()
    body_length = min(struct.unpack(order + "I", content[-16:-12])[0] for order in "<>")
    for offset in range(20, body_length, 1024):
        flip_byte(segments[0], offset)
    inode = os.stat(segments[0]).st_ino
    answers = []
    for parameters in ["" if IS_CONTROL else f"&min_checkpoint={token}"] * 5:
        status, response = send_request(port, "GET", "/orders/_search?preference=_local" + parameters)
        answers.append((status, response.get("hits", {}).get("total", {}).get("value") or response.get("error", {}).get("reason")))

    def is_set_aside() -> bool:
        return not os.path.exists(segments[0]) or os.stat(segments[0]).st_ino != inode

    def is_mapped() -> bool:
        with open(f"/proc/{cluster.list_nodes(backup['name'])[0]['pid']}/maps") as maps:
            return any(line.split()[4] == str(inode) and ".segment" in line for line in maps)

    is_reported = wait_until(is_set_aside, 10) is not None
    send_request(port, "GET", "/orders/_search?preference=_local")
    wait_until(is_set_aside, 30, "the copy is set aside")
    wait_for_green(port)
    is_leaked = wait_until(lambda: not is_mapped(), 30) is None
    return (answers != [(200, 2)] * 5 or not is_reported or is_leaked,
            f"the reads got {answers}; they had the copy set aside: {is_reported}; its file is still mapped 30 s after its replacement: {is_leaked}")


run_case(check_token_read, region_count=1, node_count=3)
