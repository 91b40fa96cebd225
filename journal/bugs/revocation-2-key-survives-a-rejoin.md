# revocation-2: a key that was revoked while a follower did not follow works again

Status: open

- **Found by** a model tester of the key leases, on real processes. Kind: access. Trigger: a follower stops following and follows again. No fault.
- **Promise.** Requests need an unrevoked credential, and a revocation names each follower that may accept the key.
- **How it shows.** East leaves, home revokes a key, and east follows again. East accepts the key. A retry of the revocation gets a 404 that names no cluster. After a switchover to east, home accepts the key again too.
- **Cause.** When a follower leaves, its mirrored keys become local. At the next join a local key stays unless the leader has one of that name, and a revocation does not count. `RevocationBarrier` compares only the
  recorded changes, which are equal. A promotion then puts the local key into the catalog.
- **Suggested fix.** Keep a mark on a key that was mirrored, and remove it at a join if the leader has a revocation of that name.
- **Same mistake.** By the manual's rules, a template, policy or alias that the leader deleted in that time returns in the same way, and a group changes nothing. Neither was run.
- **Script.** `system-tests/cases/security/revocation_2_key_survives_a_rejoin.py`
