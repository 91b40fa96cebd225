# operations-3: `waiting_for` is empty while an old node holds the level back

Status: fixed

- **Found by** a model tester of operations.
- **Kind:** broken promise. Takes: a rolling upgrade in which the Raft leader has not been upgraded yet.
- **Got:** an upgraded node of the leader cluster answers `"feature_level": 3, "waiting_for": []`, beside a node with level 3.
- **Repeated:** 2 of 2, and twice more in other runs. The control passed.
- **Cause (read):** `ControllerEndpoints.formatUpgrade` copies the Raft leader's list, and a 0.3.0 leader waits for nothing.
- **Fix.** Every node lists the old nodes of its own state, and adds what the Raft leader reports. Other clusters are known only to an upgraded Raft leader.
- **Test.** `system-tests/cases/operator/operations_3_waiting_for_is_empty.py`.
