# operations-1: `holds_data: false` on existing nodes strands their copies, and a failed primary is then never replaced

Status: fixed

- **Found by** a model tester of operations. Kind: outage. It took a step that `docs/sizing.md` advises, and then one node's failure.
- **How it showed.** Three controllers of six nodes were restarted with `holds_data: false`, one at a time. Health stayed green, while 18 copies stayed on them. After the kill of a data node, half of the writes got 503,
  although every shard had two running voters. With `number_of_replicas: 0`, one converted node kept six primaries that `_cat/allocation` did not list.
- **Cause.** `Topology` knows only the nodes with `holds_data`, so their voters counted as dead for elections and replacements. The nodes still ran those copies, so health counted them.
- **Fix.** `Nodes.register` refuses a node without `holds_data` while a placement names it, and says to drain it first. The node repeats its request, logs the reason, and meanwhile keeps its Raft vote.
  It counts as down, so health is not green and a rolling restart stops there. If its shards have a majority, they replace its copies after the usual delay, and it then joins by itself.
- **Rejected.** Treating the node as draining. It runs no store client, so the learner of a shard whose only voter it is would wait for an upload forever. Exiting would take a controller's vote away for the same mistake.
- **Copies that are already stranded** cause the same refusal at the node's next start, which the upgrade is. `holds_data: true` makes them count again.
- **Tests.** `NodesTest`, and `system-tests/cases/operator/operations_1_dedicated_controller_strands_copies.py`.
