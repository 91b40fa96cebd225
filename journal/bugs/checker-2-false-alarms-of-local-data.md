# checker-2: three false alarms of `LocalDataChecker`

Status: dismissed

Each seed is of `--reunions`. The model that traced them also wrote the corrections.

| Seed | Report | What happened | Correction |
|---|---|---|---|
| 118000075, at e0c00ece | A follower's own index is merged without a group | A group merged it, and a pending forced promotion then left the group | An index that was hidden on a group's leader may be merged |
| 121000300, at 7c4828c5 | A lost write | It is in the conflict stream. The write that displaced it was ignored, because a deposed controller had run a deletion of its index | A deletion that never committed excuses nothing, which is stricter |
| 126001119, at 8bd89784 | A lost write | The last leader deleted the name. It had held the index earlier in its epoch, so it had not skipped it, and catalog.md lets the deletion cover it | An index that the leader of the deletion's epoch has had does not count as skipped |
