# residual-2: after a promotion, a delete in an unfollowed copy removes the former leader's document of that id

Status: fixed

- **Kind.** Lost data. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** Without a group, a follower unfollows an index and deletes an id in its copy. The leader writes that id, before or
  afterwards. The follower is promoted and the former leader returns.
- **Cause.** Both copies are one index, and the join orders its operations by origin. The follower's branch orders above the leader's,
  whatever the real order was.
- **Remains from** [catalogcheck-3](catalogcheck-3-local-delete-removes-leader-document.md).
- **Fix.** The merge of the catalogs stores in `IndexInfo.separate_until` the branch from which the copies are one index again. In a
  join, a delete of an earlier branch spares a document that has an operation which its copy never saw (`SeparateDeletes`). The document
  keeps its origins, so a repeated join changes nothing and a later delete removes it.
- **Same mistake.** Fixed: the former leader's deletes of ids that the unfollowed copy wrote, and a delete that a put follows, which
  suppressed the conflict entry of the displaced version.
- **Rejected.** A second index needs a new UUID for one copy's files, objects and generated ids. A conflict entry is erased by the
  very delete that caused it. Storing the document as a new write would outrank its own leader's later delete.
- **Cost.** A document that one copy deleted and the other changed exists after the merge.
- **Test.** `SeparateDeletesTest`, and `LocalIndexTest.unfollowOfAFormerlyLocalIndexKeepsTheLongerPolicy` for the branch.
- **Script.** `system-tests/cases/catalog/residual_2_delete_in_unfollowed_copy.py`
