# journal-24: a follower rebuilds again and again if its lease is shorter than a download

Status: suspected

Found by a model tester at commit 034bf420, by reading, and not reproduced. Kind: hang. Trigger: operator action.

## Promises

- A follower whose leases expired re-bootstraps without silently skipping anything.
- History is kept for a stopped follower for the lease period, also in new generations.

## How it shows

By reading. A primary does not pull while its backups download, so its new lease can expire first. The journal's runs with a lease of 1 s
converged.

## Cause

Only a subscription renews a retention lease (LeaseKeeper), and a Rebuild has none.

## Proposed fix, untested

Possible. Renew the lease during the rebuild, as the commit's pin is.

## Same mistake

None found.
