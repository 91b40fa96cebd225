# known-3: a first controller on an old disk acknowledges writes while its object store is silent

Status: open

**This is a limit of the design.** It is the remainder of [disks-2](disks-2-lone-controller-on-old-disk.md).

- **Found by** a model that read the admitted limits, and shown on real processes. Kind: lost data.
- **Trigger.** A cluster grows from one controller. The first returns with a disk and a `node.yaml` from before that, while its store is missing, restored or silent for 10 s, and the other controllers are down or cut off.
- **How it shows.** Ten events get 201. Once the others start, their index is under `orphaned/`.
- **Cause.** Only the store could tell the node of the others.
- **Why it is not fixed.** The node's disk, file and network are then exactly those of a cluster with one controller that restarts during a store outage. Any rule treats both alike.
  The only safe one waits for the store or for an operator. It would stop all reads and writes of every such cluster, the default deployment, after one restart in an outage, against the promise that both continue without the store.
  That is one common fault against four rare conditions together. [known-23](known-23-restored-leader-complete-while-store-is-down.md), journal-5 and rollback-2 also rest on a single controller that starts without its store.
- **Rejected.** *Reading the store again after the start.* It shortens the time, but the writes until then are still set aside.
- **How to avoid it.** List all controllers in the node's file before you start it.
- **Script.** `system-tests/cases/operator/known_3_lone_controller_while_store_is_down.py`.
