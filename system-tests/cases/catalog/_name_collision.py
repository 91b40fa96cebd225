"""Two leaders without a group, of which one has a name for an alias and the other for an index or a stream."""
from __future__ import annotations

from urllib.parse import quote

from common import Cluster, call_api
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, wait_for_merge

# The second name matches a stream template.
NAMES = ("orders", "ev-trips")
EVENT = {"@timestamp": "2026-03-14T08:15:00Z"}


def create_aliases(port: int) -> None:
    for name in NAMES:
        call_api(port, "PUT", f"/member-{name}", {"aliases": {name: {}}})


def write_to_names(port: int, document_id: str) -> str:
    """Returns the tokens of the writes."""
    return ",".join(call_api(port, "PUT", f"/{name}/_create/{document_id}", EVENT)["_checkpoint"] for name in NAMES)


def check_collision(cluster: Cluster, home: int, east: int, is_alias_in_tail: bool) -> tuple[bool, str]:
    """Each name must read both leaders' documents in both regions, and pass later writes to the alias's member."""
    call_api(home, "PUT", "/_index_template/events", {"index_patterns": ["ev-*"], "data_stream": {}})
    if IS_CONTROL:
        create_aliases(home)
    read_sources(east, "*")
    isolate_region(cluster, "home")
    if is_alias_in_tail and not IS_CONTROL:
        create_aliases(home)
    tail_token = write_to_names(home, "tail")
    promote_region(east)
    if not is_alias_in_tail and not IS_CONTROL:
        create_aliases(east)
    tokens = quote(f"{tail_token},{write_to_names(east, 'successor')}")
    cluster.run_command("heal")
    wait_for_merge(east)
    written_indices = [call_api(east, "PUT", f"/{name}/_create/later", EVENT)["_index"] for name in NAMES]
    ids = [sorted(read_sources(port, name, "allow_incomplete=true")) for port in (east, home) for name in NAMES]
    if written_indices != [f"member-{name}" for name in NAMES] or any(found != ["later", "successor", "tail"] for found in ids):
        return True, f"later writes went to {written_indices}; {NAMES} read {ids} in east and home"
    return len(read_sources(home, ",".join(NAMES), f"min_checkpoint={tokens}")) != 3, f"both regions read {ids[0]} under each name"
