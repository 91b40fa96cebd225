# residual-2: after a promotion, a delete in an unfollowed copy removes the former leader's document of that id

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** Without a group, a follower unfollows an index and deletes an id in its copy. The leader writes that id, before or
  afterwards. The follower is promoted and the former leader returns.
- **Cause.** Both copies are one index, and the join orders its operations by origin. The follower's branch orders above the leader's,
  whatever the real order was.
- **Remains from** [catalogcheck-3](catalogcheck-3-local-delete-removes-leader-document.md).
