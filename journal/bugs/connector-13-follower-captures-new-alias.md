# connector-13: a follower turns the leader's new alias into a local index, which keeps all writes to it

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes. Kind: acknowledged writes never reach the leader.
- **How it showed.** East followed `orders-*`. A write to home's new alias `depot-0` through east created a local index, which hid the alias once it was mirrored.
- **Cause.** A follower created a name outside its patterns at once, but aliases are mirrored whatever their names.
- **Fix.** It first confirms its catalog with the leader (`TargetResolution.listItemsNeedingLeader`).
- **Cost.** A round trip for a write that creates a local name. A follower that is cut off answers that write with 503 after 10 s; `PUT /{index}` still works.
- **Tests.** `TargetResolutionTest`, and `system-tests/cases/writes/connector_13_follower_captures_new_alias.py`
