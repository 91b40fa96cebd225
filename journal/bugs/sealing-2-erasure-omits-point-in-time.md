# sealing-2: `_erasure` reports completion while a point in time returns the document

Status: fixed

- **Found by** a model tester of the storage engine.
- **Kind.** Wrong answer. Trigger: plain use.
- **Promise.** `_erasure` lists each shard that may still hold a deleted document.
- **How it shows.** A point in time is opened with `keep_alive=24h`, and a document is then deleted and compacted away. `_erasure` answers
  `pending: false`, and a search of the point in time still returns the source. Release 034bf420 does the same.
- **Cause.** A `PinnedView` keeps the replaced segments open after they are unlinked. `CopyErasure` asks `hasCompactedSources`, which knows only
  pinned commits. A scroll uses the same views, but was not run.
- **Fix.** A node reports the lowest history start of its scrolls and points in time, and is listed while that is below the last garbage end.
- **Cost.** One optional response field, which a node of the last release omits.
- **Later.** [known-12](known-12-erasure-omits-detectable-data.md) is a pinned view of a rolled-back tail.
- **Script.** `system-tests/cases/operator/sealing_2_erasure_omits_point_in_time.py`
