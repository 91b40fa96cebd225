#!/usr/bin/env python3
"""Promise: only `*` or its exact name grants `convoy-conflicts`, and a `--follow` cluster gets only matching indices.

Steps: home and east write different versions of `payroll/1` around a promotion, so the merge puts one in `convoy-conflicts`.
A partner whose certificate has `--follow 'con*'` (`--control`: 'containers*') then follows east with the auto-follow pattern `*`.
Expected: the partner gets `containers` and no source of `payroll`, like an API key with the same pattern.
Actual: it also gets `convoy-conflicts`, with the source of `payroll/1`.
"""
import json

from _clients import IS_CONTROL, diverge_and_merge, run_case, start_secured_pair, wait_until


def check_partner(deployment):
    home, east = start_secured_pair(deployment)
    for index_name in ("payroll", "containers"):
        home.call_api("PUT", f"/{index_name}/_doc/1", {"note": "initial"})
        wait_until(lambda: east.search_hits(index_name), 30, f"{index_name} on east")
    diverge_and_merge(home, east, lambda: home.call_api("PUT", "/payroll/_doc/1", {"note": "confidential"}),
                      lambda: east.call_api("PUT", "/payroll/_doc/1", {"note": "replacement"}))
    wait_until(lambda: "confidential" in json.dumps(east.search_hits("convoy-conflicts")), 30, "the conflict entry on east")
    pattern = "containers*" if IS_CONTROL else "con*"
    key_status = east.send_request("GET", "/convoy-conflicts/_search", key=east.create_key("reader", [pattern], ["read"]))[0]
    partner = deployment.start_node("partner", True, pattern)
    partner.follow_cluster(east)
    wait_until(lambda: partner.search_hits("containers"), 60, "containers on the partner")
    has_source = wait_until(lambda: "confidential" in json.dumps(partner.search_hits("convoy-conflicts")), 10)
    return has_source, (f"a partner limited to {pattern!r} {'reads' if has_source else 'cannot read'} the source of payroll/1 in "
                        f"convoy-conflicts; an API key with that pattern gets {key_status}")


run_case(check_partner)
