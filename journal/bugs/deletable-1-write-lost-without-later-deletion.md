# deletable-1: an acknowledged write is missing, and no later deletion explains it

Status: dismissed

- **Found by** `bin/simulate --seed 167008756`, which failed `ACKNOWLEDGED_WRITES_SURVIVE` on 765efbba and 9377aa91. A model tester traced it, and a model developer confirmed the trace. It is an error of the workload.
- **Trace.** Home's controller is paused at 7.82 s and replaced. Its successor deletes `deletable` at 10.94 s, keeps the copies, and creates the name again. At 11.92 s the deposed controller resumes,
  and its queued workload task writes to the deleted index. The workload appended to that copy's writer directly.
- **Why no client can do that.** `WriteAdmission` refuses a write to an index that the node knows to be deleted. On real processes, 120 of 120 writes that were acknowledged through a suspended Raft leader were in the new index.
- **Correction.** `CatalogWorkload` and `LocalDataWorkload` apply that test too. No checker changed. With only that, the seed passes on 9377aa91.
- **Review.** A model that did not write the correction compared it with `WriteAdmission.admitWrite`, which has the same two conditions, so the workload omits no write that a primary would admit.
  On 9377aa91 it saw the seed fail without the correction, and pass with it.
