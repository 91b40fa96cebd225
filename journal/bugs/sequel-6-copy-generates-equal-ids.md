# sequel-6: an index and its restored copy can generate equal ids

Status: dismissed

- **Found by** a model's reading.
- **What happens.** A restored plain index generates ids from its source's UUID. If both take writes in one incarnation, two documents with one sequence number get the same id.
- **Why it breaks no promise.** An id is unique within its index, and the two already share every restored id. No rule compares their ids: two such indices are never merged, a restore keeps them out of one alias, and a restored generation of a stream generates none.
  A restore begins an incarnation, so a copy that replaces its source repeats no id of a lost document. [The design](../undelete-and-restores.md) records this choice.
