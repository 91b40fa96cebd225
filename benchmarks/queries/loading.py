"""Loads a data set into a node, once for each state.

"unsealed" is flushed and otherwise left alone. "sealed" is rolled over and force-merged, in OpenSearch to one segment per shard.
"sorted" is sealed with index.sort.field, which only Convoy has.
"""
from __future__ import annotations

import multiprocessing
from pathlib import Path

from client import call_api, wait_until
from data_sets import DATA_SETS
from servers import CORE_COUNT

CONVOY_STATES = ("unsealed", "sealed", "sorted")
OPENSEARCH_STATES = ("unsealed", "sealed")


def create_template(port: int, is_convoy: bool, name: str, state: str) -> None:
    settings = {"number_of_shards": 1, "number_of_replicas": 0, "refresh_interval": "1s" if name == "live" else "30s"}
    if is_convoy:
        settings["index.compaction.seal_delay"] = "30d"
    if state == "sorted":
        settings["index.sort.field"] = DATA_SETS[name].sort_field
    properties = {field: {"type": mapping} if isinstance(mapping, str) else mapping for field, mapping in DATA_SETS[name].field_types.items()}
    call_api(port, "PUT", f"/_index_template/{state}-{name}", {
        "index_patterns": [f"{state}-{name}*"], "data_stream": {}, "template": {"settings": settings, "mappings": {"properties": properties}}})


def write_bulk(port: int, name: str, states: list[str], stream: int, generation: int, bulk_index: int) -> None:
    data_set = DATA_SETS[name]
    body = "".join(f'{{"create":{{}}}}\n{document}\n' for document in data_set.generate_bulk(stream, generation, bulk_index)).encode()
    for state in states:
        target = f"{state}-{data_set.stream_names[stream]}"
        if (result := call_api(port, "POST", f"/{target}/_bulk?filter_path=errors,error", body)) != {"errors": False}:
            raise RuntimeError(f"a bulk to {target} returned {result!r:.300}")


def write_generations(port: int, name: str, states: list[str], stream: int) -> None:
    data_set = DATA_SETS[name]
    for generation in range(data_set.generation_count):
        for bulk_index in range(data_set.bulks_per_generation):
            write_bulk(port, name, states, stream, generation, bulk_index)
        for state in states:
            call_api(port, "POST", f"/{state}-{data_set.stream_names[stream]}/_rollover")


def finish_stream(port: int, name: str, state: str, stream_name: str) -> None:
    data_set, target = DATA_SETS[name], f"{state}-{stream_name}"
    call_api(port, "POST", f"/{target}/_refresh")
    if data_set.deletion_query:
        call_api(port, "POST", f"/{target}/_delete_by_query?refresh=true", {"query": data_set.deletion_query})
    if state != "unsealed":
        if data_set.generation_count == 1:
            call_api(port, "POST", f"/{target}/_rollover")
        call_api(port, "POST", f"/{target}/_flush")
        call_api(port, "POST", f"/{target}/_forcemerge?max_num_segments=1")
    call_api(port, "POST", f"/{target}/_refresh")
    call_api(port, "POST", f"/{target}/_flush")


def load_data_set(port: int, is_convoy: bool, name: str, states: list[str], marker_directory: Path) -> None:
    """Loads the states that have no marker file in marker_directory yet, and prints their sizes."""
    states = [state for state in states if not (marker_directory / f"{state}-{name}.loaded").exists()]
    if not states:
        return
    data_set = DATA_SETS[name]
    for state in states:
        create_template(port, is_convoy, name, state)
        # Removes what an interrupted load has left.
        for stream in call_api(port, "GET", f"/_data_stream/{state}-{name}*")["data_streams"]:
            call_api(port, "DELETE", f"/_data_stream/{stream['name']}")
    with multiprocessing.get_context("fork").Pool(min(CORE_COUNT, 6)) as pool:
        if data_set.generation_count == 1:
            pool.starmap(write_bulk, [(port, name, states, 0, 0, index) for index in range(data_set.bulks_per_generation)], chunksize=1)
        else:
            pool.starmap(write_generations, [(port, name, states, stream) for stream in range(len(data_set.stream_names))], chunksize=1)
        pool.starmap(finish_stream, [(port, name, state, stream) for state in states for stream in data_set.stream_names], chunksize=1)
    if not is_convoy:
        wait_until(lambda: call_api(port, "GET", "/_stats/merge")["_all"]["total"]["merges"]["current"] == 0, 900, "OpenSearch's merges end")
    for state in states:
        event_count = call_api(port, "GET", f"/{state}-{name}*/_count")["count"]
        byte_count = call_api(port, "GET", f"/{state}-{name}*/_stats")["_all"]["primaries"]["store"]["size_in_bytes"]
        summary = f"{state}-{name}: {event_count} events, {byte_count / event_count:.1f} bytes per event"
        print(f"{'Convoy' if is_convoy else 'OpenSearch'} loaded {summary}", flush=True)
        (marker_directory / f"{state}-{name}.loaded").write_text(summary + "\n")
