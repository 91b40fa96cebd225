# revocation-2: a key that was revoked while a follower did not follow works again

Status: fixed

- **Found by** a model tester of the key leases, on real processes. Kind: access. Trigger: a follower stops following and follows again. No fault.
- **Promise.** Requests need an unrevoked credential, and a revocation names each follower that may accept the key.
- **How it shows.** East leaves, home revokes a key, and east follows again. East accepts the key. A retry of the revocation gets a 404 that names no cluster. After a switchover to east, home accepts the key again too.
- **Cause.** When a follower leaves, its mirrored keys become local. At the next join a local key stays unless the leader has one of that name, and a revocation does not count. `RevocationBarrier` compares only the
  recorded changes, which are equal. A promotion then puts the local key into the catalog.
- **Same mistake.** By the manual's rules, a template, policy or alias that the leader deleted in that time returns in the same way, and a group changes nothing. Neither was run.
- **Fix.** A cluster that stops following marks its mirrored keys with `was_followed`. At a join, such a key gives way to whatever the leader has recorded under its name, also a revocation. Earlier releases ignore the mark.
- **Left.** Templates, policies and aliases stay, as the manual says: the cluster may have come to use them, and they grant no access. A cluster that left under 0.4.0 has no marks, so revoke its keys there before it follows again.
- **Test.** `system-tests/cases/security/revocation_2_key_survives_a_rejoin.py`
