# operations-1: `holds_data: false` on existing nodes strands their copies, and a failed primary is then never replaced

Status: open

- **Found by** a model tester of operations.
- **Kind:** hang, broken promise. Takes: an operator's step that `docs/sizing.md` advises, then one node's failure.
- **Promise:** the rolling restart of `docs/deployment.md` ("for a new configuration ... wait until green").
- **Steps:** six nodes, 12 shards with three voters. Set `holds_data: false` on the three controllers, and restart them one at a time, waiting for green. The store's link
  is limited meanwhile, so that a bootstrap outlasts a restart, as it does for real shards. Remove the limit, wait 40 s, and kill one data node.
- **Expected:** the copies move, or the node refuses the setting, or health is not green. One failure costs no write.
- **Got:** health is green throughout. 18 copies stay on the controllers, and `_cat/allocation` does not list those nodes. After the kill health is red,
  half of the writes get 503 and a fresh count gets 503, although every shard has two running voters.
- With `number_of_replicas: 0`, one converted node is enough: it kept six primaries. An operator who takes such a node's disk for empty would lose them.
- **Repeated:** stranded copies 3 of 3, the outage 2 of 2. The control passed.
- **Cause (read):** `Topology` knows only nodes with `holds_data`, so `isAlive` is false for these voters. `ShardReconciler.reconcile` changes no voter without `hasLiveMajority`, and
  `Nodes.replacePrimaries` finds no candidate. The node still runs its copies, so `Health.assessShard` counts them. `StoreModule` is off on it, so it uploads nothing.
- **Suggested fix** (not tested): let `Nodes.register` refuse `holds_data: false` while a placement names the node, and tell the operator to drain first; or treat the node as draining.
- **Test.** `system-tests/cases/operator/operations_1_dedicated_controller_strands_copies.py`.
