#!/usr/bin/env python3
"""The template copy that a promotion stores counts as confirmed by a user, so retention deletes events whose template was replaced.

Promise: after a promotion outside a group, a PUT of the policy does not resume an index that took writes during the pause: "also PUT the
template" (lifecycle.md, Pauses). Mirroring and promotion shorten the life of no data.
Steps: east has a local template of a higher priority, with a shorter policy. Home is cut off, moves the stream's template to a policy of
30 days, and dies. East is promoted, the operator puts the unchanged policy, and east takes 100 events and rolls over. Home returns.
Expected: east keeps the 100 events until home has reported.
--control leaves out the local template.
"""
from scenarios import IS_CONTROL, promote_region, put_policy, put_stream_template, read_sources, require_condition, run_case, wait_for_merge

from common import Cluster, call_api, log_message, wait_until, write_events
from faults import list_backing_indices


def check_template_copy(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    put_policy(home, "short", "10s")
    put_policy(home, "long", "30d")
    put_stream_template(home, "ev", "short")
    call_api(home, "PUT", "/_data_stream/ev-a")
    wait_until(lambda: list_backing_indices(east, "ev-a"), 30, "east has the stream")
    if not IS_CONTROL:
        put_policy(east, "scratch", "6s")
        put_stream_template(east, "scratch", "scratch", priority=100)
    cluster.run_command("partition", "home", "east")
    put_stream_template(home, "ev", "long")
    cluster.run_command("kill", "home")
    promote_region(east)
    log_message("policies", list(call_api(east, "GET", "/_ilm/policy")),
                "templates", [template["name"] for template in call_api(east, "GET", "/_index_template")["index_templates"]])
    require_condition(len(write_events(east, "ev-a", range(100))) == 100, "east stores 100 events")
    generation = call_api(east, "POST", "/ev-a/_rollover")["old_index"]
    is_expired_early = wait_until(lambda: generation not in list_backing_indices(east, "ev-a"), 15) is not None
    put_policy(east, "short", "10s")
    is_expired = wait_until(lambda: generation not in list_backing_indices(east, "ev-a"), 10) is not None
    cluster.run_command("heal")
    cluster.run_command("start", "home")
    wait_for_merge(east)
    counts = [len(read_sources(port, "ev-a")) for port in (home, east)]
    return (is_expired, f"east deleted the generation before the PUT of the policy: {is_expired_early}; before home reported: {is_expired}; "
                        f"complete reads have {counts} of 100 events")


run_case(check_template_copy, region_count=2)
