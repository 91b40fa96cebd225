# connector-1: `require_alias` and `require_data_stream` are not forwarded, so the leader creates a plain index

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes, and as promise-1 by a model that checked the promises. Kind: broken promise.
- **How it showed.** Just after the removal of an alias, or of a stream and its template, 20 of 20 writes through a follower created a plain index of that name.
- **Cause.** Only the receiving node checked the requirement, once, in its own catalog.
- **Fix.** The item carries its requirements, also to the leader. `WriteTarget` checks them where it resolves the name, and creates no plain index for such an item.
- **Same mistake.** The controller could lack the template that the node had seen, so the command now carries `require_data_stream`. An item that was resolved to a member could create that member after a change of leader.
- **Tests.** `TargetResolutionTest`, and two scripts `system-tests/cases/writes/connector_1_*.py`
