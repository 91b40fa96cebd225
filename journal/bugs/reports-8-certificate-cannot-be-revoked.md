# reports-8: a stolen node certificate stays valid until the authority is replaced

Status: fixed

- **Found by** a model reviewer, in the manual. Kind: access.
- **Fix.** `security.revoked_certificates` names a file of certificates whose keys a node refuses in both directions.
- **Rejected.** A list in the catalog: the holder of a node certificate can change the catalog. A signed revocation list: it needs a command and an expiry of its own, and would be copied to each node just the same.
- **Not changed.** A member's certificate still reaches every cluster of its group. Any member may become the leader, and its followers then take its whole history. `--follow` limits a cluster that never leads.
- **Test.** `TransportSecurityTest`.
