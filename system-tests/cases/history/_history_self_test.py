"""Appends one error at a time to a correct history, and expects the checker to name the promise."""
from _history_rules import find_violations


def build_entry(kind, start, status, response, **fields):
    return dict(kind=kind, node="home-0", start=start, end=start + 0.1, status=status, response=response, **fields)


def build_create(start, serial, status, has_id=True):
    return build_entry("create", start, 200, {"items": [{"create": {"status": status, "_id": "g"}}]},
                       target="ev-main", events=[(serial, has_id)])


def build_search(serials, start=20, staleness_ms=0, **fields):
    hits = [{"_index": "g1", "_id": str(serial), "_source": {"serial": serial}} for serial in serials]
    return build_entry("search", start, 200, {"hits": {"hits": hits}, "_freshness": {"staleness_ms": staleness_ms}},
                       target="ev-main", range=(0, 99), **fields)


def build_write(start, value, term=1, **fields):
    return build_entry("write", start, 200, {"result": "updated", "_primary_term": term},
                       target="doc-main", key="k", values={"a": value}, **fields)


def build_get(value):
    return build_entry("get", 20, 200, {"_source": {"a": value}, "_freshness": {"staleness_ms": 0}},
                       target="doc-main", key="k", is_realtime=True)


def run_self_test():
    correct = [build_create(1, 1, 201), build_create(2, 2, 201, False), build_create(3, 3, 429), build_write(4, 4),
               build_write(5, 5, condition=[0, 1]), build_entry("lag", 19, 200, {"lag_millis": 0}), build_get(5),
               build_write(25, 6), build_search([1, 2]), build_search([1, 2], 30, is_final=True)]
    planted = {
        None: build_search([], staleness_ms=60_000), "B2": build_search([2], 30, is_final=True),
        "S1": build_search([1], 30, is_final=True), "P1": build_search([1, 1, 2], 30, is_final=True),
        "P7": build_search([1, 1, 2]), "W4": build_search([1, 2, 2]), "W2": build_search([1, 2, 3]),
        "W3": build_search([1, 2, 9]), "R1": build_search([2], max_staleness=1), "R2": build_search([2]),
        "R3": build_search([2], token_write=0), "R4": build_get(4), "R6": build_search([2], refreshed_write=0),
        "R8": build_search([2], lag_entry=5), "P3": build_create(40, 7, 409), "O9": build_create(40, 8, 201, False),
        "D3": build_write(40, 9, condition=[0, 1]), "O2": build_write(22, 9, term=2),
        "D5": build_entry("delete_by_query", 22, 200, {}, target="ev-main", serial=1),
        "O6": build_entry("convergence", 29, 200, {}, is_converged=False), "M10": build_entry("rollover", 9, 500, {}),
        "B4": build_entry("generations", 9, 200, {"data_streams": [{"name": "ev-main"}]}),
        "W7": build_entry("checkpoints", 30, 200, {"copies": [
            {"index": "g1", "shard": 0, "checkpoint": 1, "state": "started", "digest": digest} for digest in "ab"]})}
    failures = []
    for promise, extra in planted.items():
        entries = [{**entry, "number": number} for number, entry in enumerate([*correct, extra])]
        found = {violation[0] for violation in find_violations(entries)[0]}
        if promise not in found if promise else found:
            failures.append((promise, sorted(found)))
    print(f"{'FAILED' if failures else 'OK'}: {len(planted) - 1} planted errors and one correct history; failures: {failures}")
    return int(bool(failures))
