"""A min_checkpoint read through an alias lacks the token's write if the follower has not mirrored the alias's move yet.

Promise: A min_checkpoint read holds the token's write in any region, or gets 503.
Steps: two regions. Move the alias current to the other of two indices (200), write a document to that index (201), and count it through the
alias on the follower, with the write's token. Repeat that ten times without a fault, and once with the follower cut off.
Expected: a count of 1, or 503. Actual: 200 with a count of 0, from the alias's former target.
--control waits for the follower's alias before each write.
"""
import collections
import sys

from common import call_api, count_documents, send_request, wait_until
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def check_token_reads(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")

    def wait_for_alias(target):
        wait_until(lambda: list(send_request(east, "GET", "/_alias/current")[1]) == [target], 30, f"the alias on east names {target}")

    def move_alias(target):
        call_api(home, "POST", "/_aliases", {"actions": [{"remove": {"index": "orders-*", "alias": "current"}},
                                                         {"add": {"index": target, "alias": "current"}}]})

    def write_and_count(target, serial):
        token = call_api(home, "POST", f"/{target}/_doc", {"serial": serial})["_checkpoint"]
        return count_documents(east, "current", f"q=serial:{serial}&min_checkpoint={token}")[:2]

    for name in ("orders-0", "orders-1"):
        call_api(home, "POST", f"/{name}/_doc", {"serial": -1})
    call_api(home, "PUT", "/orders-1/_alias/current")
    wait_for_alias("orders-1")
    answers = collections.Counter()
    for serial in range(10):
        target = f"orders-{serial % 2}"
        move_alias(target)
        if IS_CONTROL:
            wait_for_alias(target)
        answers[write_and_count(target, serial)] += 1
        wait_for_alias(target)
    if IS_CONTROL:
        move_alias("orders-0")
        wait_for_alias("orders-0")
    cluster.run_command("partition", "home", "east")
    if not IS_CONTROL:
        move_alias("orders-0")
    partitioned_answer = write_and_count("orders-0", 10)
    return (200, 0) in (*answers, partitioned_answer), f"(status, count) without a fault: {dict(answers)}; cut off: {partitioned_answer}"


run_fault_scenario(check_token_reads, 2, 1)
