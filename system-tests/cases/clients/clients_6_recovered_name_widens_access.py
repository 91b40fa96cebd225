#!/usr/bin/env python3
"""Promise: a key allows only the names that it lists, also after a catalog merge.

Steps: a key may read and write `payroll-*` (`--control`: `payroll-public*`), which does not match the index `payroll`. Home creates
`payroll` with one shard while east is down, and the promoted east creates it with two while home is down. Home returns.
Expected: the key can neither read nor delete the document that was written to `payroll`.
Actual: home's index is adopted as `payroll-recovered-...`, which the pattern matches, so the key reads and deletes the document.
"""
from _clients import IS_CONTROL, diverge_and_merge, run_case, start_secured_pair, wait_until


def create_payroll(node, shard_count, note):
    node.call_api("PUT", "/payroll", {"settings": {"number_of_shards": shard_count}})
    node.call_api("PUT", f"/payroll/_doc/{note}", {"note": note})


def check_access(deployment):
    home, east = start_secured_pair(deployment)
    key = home.create_key("reports", ["payroll-public*" if IS_CONTROL else "payroll-*"], ["read", "write"])
    owner_key = home.create_key("owner", ["payroll"], ["read"])
    wait_until(lambda: east.send_request("GET", "/*/_search", key=owner_key)[0] == 200, 30, "the keys on east")
    diverge_and_merge(home, east, lambda: create_payroll(home, 1, "confidential"), lambda: create_payroll(east, 2, "later"))
    query = {"query": {"ids": {"values": ["confidential"]}}}
    wait_until(lambda: east.search_hits("*", query), 30, "home's document on east")
    index_name = east.search_hits("*", query)[0]["_index"]
    original_status = east.send_request("GET", "/payroll/_search", key=key)[0]
    owner_status = east.send_request("GET", f"/{index_name}/_search", key=owner_key)[0]
    hit_count = len(east.search_hits("*", query, key=key))
    delete_status = east.send_request("DELETE", f"/{index_name}/_doc/confidential", key=key)[0]
    return hit_count > 0 or delete_status == 200, (
        f"the key gets {original_status} on payroll; on {index_name} it gets {hit_count} hits and {delete_status} for a delete; "
        f"a key for exactly payroll gets {owner_status} there")


run_case(check_access)
