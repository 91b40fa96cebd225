# disks-4: a first controller on an old disk goes on acknowledging writes after its object store has returned

Status: fixed

- **Found by** a model that attempted [known-3](known-3-lone-controller-while-store-is-down.md), on real processes. Kind: lost data.
- **How it showed.** The node had started during an outage of its store. After the outage it acknowledged ten events, which the other controllers then lacked.
- **Cause.** It read the stored controllers only at its start.
- **Fix.** `OnlyControllerCheck` repeats an unanswered read every second, and health reports `only_controller` meanwhile. If the answer names controllers of which the node knows nothing, it exits. Its next start waits for them, as in [disks-2](disks-2-lone-controller-on-old-disk.md). It then joins only on an operator's word, because its disk has a boot that they lack.
- **Cost.** One more health problem after a restart in an outage. A cluster that has shrunk to one controller and restarted, all during one outage, exits too and then needs `_trust_local_log`.
- **Script.** `system-tests/cases/operator/disks_4_lone_controller_ignores_returned_store.py`
- **The script of known-3** no longer waits until the first node serves again. That node had answered from its old state, and now exits. Its verdict still comes from the second node.
