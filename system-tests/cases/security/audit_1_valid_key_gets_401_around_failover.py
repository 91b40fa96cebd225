"""A leader without the write lease answers 401 to a valid key, on which shippers stop or discard their events.

Promise: A node answers 401 to a key only once its catalog is known to be current, and 503 if that fails. Keys work after a promotion.
Steps: three regions in a group. Cut east off from home, create a key (200), and then cut home off from west too. Write with the key to east
until it leads. Create a second key on the new leader, and write with it to home.
Expected: 201 or 503. Actual: 401 from east between its promotion and its merge of west's catalog, and from home while it is cut off.
--control creates both keys before the partitions.
"""
import collections
import concurrent.futures
import time

from _security import IS_CONTROL, run_secured_scenario

from common import wait_until


def check_valid_keys(cluster):
    def write_document(region, key):
        return cluster.send_request(region, "POST", "/orders/_doc?timeout=2s", {"serial": 1}, key)[0]

    cluster.call_api("home", "PUT", "/orders")
    if IS_CONTROL:
        first_key, second_key = cluster.create_key("home", "first"), cluster.create_key("home", "second")
        for region in ("east", "west"):
            wait_until(lambda: write_document(region, second_key) == 201, 30, f"{region} has both keys")
    cluster.run_command("partition", "home", "east")
    if not IS_CONTROL:
        first_key = cluster.create_key("home", "first")
    cluster.run_command("partition", "home", "west")
    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        writes, deadline = [], time.monotonic() + 60
        while not (leader := next(filter(cluster.is_writable, ("east", "west")), None)):
            if time.monotonic() > deadline:
                raise RuntimeError("no follower became writable in 60 s")
            writes.append(executor.submit(write_document, "east", first_key))
            time.sleep(0.3)
    statuses = collections.Counter(write.result() for write in writes)
    if not IS_CONTROL:
        second_key = cluster.create_key(leader, "second")
    cluster.call_api(leader, "POST", "/orders/_doc", {"serial": 1}, second_key)
    home_status = write_document("home", second_key)
    return 401 in (*statuses, home_status), f"east answered a valid key with {dict(statuses)}, and the former leader with {home_status}"


run_secured_scenario(check_valid_keys)
