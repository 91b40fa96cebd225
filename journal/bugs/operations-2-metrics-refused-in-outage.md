# operations-2: the critical alerts cannot fire in the outages that they are for

Status: fixed

- **Found by** a model tester of operations.
- **Kind:** broken promise. Takes: the loss of a majority of the controllers, or of the regions.
- **Promise:** `docs/operations.md` says to scrape with an API key. `docs/controller.md` does say that keys get 503 there, but the rules do not allow for it.
- **Steps:** scrape `/metrics` with a `read` key, and kill two of three controllers.
- **Got:** the survivor answers 503, so `max(convoy_cluster_writable) == 0` has no series. With two of three regions dark, the survivor served the value 0 at 80 s and 503 at 100 s (once, by hand).
  By the rules' text, `ConvoyNoWritableCluster` then resolves while nothing takes writes, and only the warning `ConvoyScrapeFailing` is left. Prometheus itself was not run.
- **Repeated:** 2 of 2. The control, with the admin secret, passed.
- **The same mistake:** `ConvoySnapshotOld`. The deployment page takes snapshots only on `home`, and the followers' `convoy_snapshot_age_seconds` is NaN (seen). So the rule is silent while `home` is dark, when no snapshot is taken.
- **Fix.** `ConvoyNoWritableCluster` also fires for an absent series. `ConvoySnapshotOld` takes the time of the newest snapshot from the last 14 days of samples. Both scripts evaluate the rules with `promtool`; the first one used to look only for the word `absent`.
- **Rejected.** Serving `/metrics` to a key of the last known catalog, which may have been revoked.
- **Test.** `system-tests/cases/operator/operations_2_metrics_refused_in_outage.py` and `operations_2_snapshot_alert_of_dark_cluster.py`.
