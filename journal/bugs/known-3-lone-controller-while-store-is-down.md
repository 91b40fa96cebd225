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
- **No rule at the node can fix it.** Take a cluster of one node, stopped with the disk D. In one history it restarts from D during a store outage. In the other it has first grown, and restarts from a snapshot of D while the store and the others are silent.
  The node reads the same bytes and gets the same answers in both, and an operator may wait equally long in both. It must acknowledge writes in the first, so it does in the second.
- **Nor can a rule at the growth.** D was written before the growth, so the growth can change neither D nor the file. All that it can do is to honour something that D already says, and the only thing that a restored node can check without a message is its clock.
  So the best rule is a lease: a single controller keeps recording that it will not grow within a time H, a growth waits for H, and a node that starts later than H after its last record waits for the store or an operator. It was not built, because each H fails:

  | H | Result |
  |---|---|
  | 0 | Any restart during a store outage stops writes until the store returns |
  | Finite | One power loss that takes the node and its store, and lasts longer than H, stops writes for as long as the store stays down, and for good if its disk is lost. So does a planned stop of that length during an outage. Adding a controller takes H |
  | Unbounded | No controller can ever be added |

  Writes are promised to continue while the store is down. The lease would also leave the loss in place with a missing or restored store, and with a clock that the snapshot has set back.
- **What was done.** The node now reports `only_controller` while the store is silent, keeps reading it, and exits at an answer that names other controllers ([disks-4](disks-4-lone-controller-ignores-returned-store.md)).
  The exposure thus ends with the outage. A missing or restored store gives no sign, so nothing can be reported then. Once the others reach the node, it refuses to join until an operator accepts the loss, and its files stay.
- **Rejected.**
  - *Refusing writes after a long stop.* A node can be down for a week and current, and a cluster can grow in a minute.
  - *Merging the set-aside writes later.* The others have issued the same shard terms, session ids and catalog versions. It would need the lone node to become a cluster of its own, and then a joiner, which no node can be towards its own region.
- **How to avoid it.** List all controllers in the node's file before you start it.
- **Script.** `system-tests/cases/operator/known_3_lone_controller_while_store_is_down.py`.

## Review

A model that had not written the argument tried to refute it. It stands. Tried by reading: evidence that a growth could leave outside the disk, the file and the store, of which there is none; and marking reads `incomplete` while the store is silent, which would refuse every fresh read of a one-controller cluster after a restart in an outage, and save no write. The report begins as early as anything can be detected.
