# joins-2: an alias returns documents twice after an unfollowed copy of a merged index got a recovered name

Status: suspected

- **Found by** a model tester of the fix of workload-8, which causes it. It was seen once on real processes.
- **Kind.** Wrong answer. Before that fix, the same steps lost documents.
- **Cause.** The recovered index joins the template's alias, and still has the documents that were merged into the alias's other index.
