# disks-2: a controller whose disk and file predate the other controllers acknowledges writes that are then set aside

Status: fixed

- **Found by** a model's review of the manual, which admitted it, and then shown on real processes. Kind: lost data.
- **Trigger.** A cluster of one node grows to three controllers. The first node returns from a snapshot of before the growth, its file lists only itself, and the others are down or cut off.
- **Promise.** An acknowledged write survives.
- **How it showed.** Ten events got 201. Once the others had started, the index was gone, and its files were under `orphaned/`.
- **Cause.** The fix of [store-2](store-2-disk-from-before-growth.md) waits for the controllers in the file. Here neither the file nor the disk names another one.
- **Fix.** A cluster that has changed its controllers keeps their addresses in the object store (`StoredControllers`). A node that is configured as the only controller reads
  them before Raft starts, and then waits for them as for configured ones. The store is the only place outside the restored machine that it can reach without knowing of the others.
- **Cost.** Such a node sends one request at each start, and starts up to 10 s later while its store is silent. A cluster that is restored on purpose to before its growth needs `_trust_local_log`.
- **What no fix can cover.** If the store is missing, unreachable or restored too, everything that the node can observe equals the restart of a cluster of one node, which must take writes while its store is down.
  The same holds until the running cluster has stored the change, which takes 2 s once it owns its prefix.
- **Rejected.**
  - *Refusing to add a controller until the first one's file lists it.* That stops the cluster for a restart, and a snapshot of the machine restores the file too.
  - *Adding the controllers to the `LeaderRecord`.* It is read after the boot, so every cluster without followers would have to stop writes until its store answers. It also fences no follower's local index.
- **Test.** `system-tests/cases/operator/disks_2_lone_controller_on_old_disk.py`.
