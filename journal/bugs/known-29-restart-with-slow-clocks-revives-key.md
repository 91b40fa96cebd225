# known-29: an expired key works after a restart with slow clocks, and a certificate is revoked only by restarts

Status: open

**This is a limit of the design.** It is the remainder of [reports-5](reports-5-slow-clock-revives-expired-key.md) and of journal-26.

- **Found by** a model's review of the admitted limits. The first part was shown on real processes. Kind: access.

## An expired key

- **How it shows.** A key expires while its whole cluster is down. The cluster starts with most of its clocks behind, and accepts the key until they reach the expiration.
- **Why no fix exists.** The disks and clocks are those of a cluster that was down only briefly, where the key is valid. To refuse it there would end every expiring key at each restart of a single node or power loss.
  Another region's clock cannot decide either: if the latest clock of any region counted, one region's fast clock would refuse valid keys in all of them.
- **What is reported.** Each controller compares its cluster's time with every other region's. An offset of 30 s is logged, and `ConvoyRegionClockSkew` fires. A cluster alone has no second clock.
- **How to avoid it.** Synchronize the clocks before the nodes start, or revoke the key.

## A stolen node certificate

- A node certificate has full access to every cluster of its authority, because any member may become the leader and then pulls every index from the others. `--follow` gives a certificate that can do neither. That is the documented privilege, and no leak.
- `revoked_certificates` is read at the start, so a revocation needs a rolling restart, which stops no service. Reloading it, and closing the open connections, would be a new feature.
- A node that still ran with the old list gave no sign of it. Health now reports `revoked_certificates` on each node whose file has changed since its start.

## Test

`system-tests/cases/security/known_29_restart_with_slow_clocks_revives_key.py`, and `CertificateMonitorTest.reportsRevocationsThatTheNodeHasNotLoaded`.

## Review

A model that had not written the argument tried to refute it. Both arguments stand. One statement is too strong: a cluster alone does have a second clock if it has an object store, whose responses carry a `Date`. That clock could decide nothing, for the same reason as another region's, but its offset could be logged. That was only read.
