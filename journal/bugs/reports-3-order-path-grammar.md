# reports-3: `terms` cannot be ordered by a percentile

Status: fixed

- **Found by** a model reviewer, from Grafana's requests. Kind: a valid request is refused.
- **Cause.** The parser of `order` paths knew only `name` and `name.metric`, and `percentiles` had no metrics.
- **Fix.** It also reads `name[metric]` and `filter>name`, and a percentile in any notation.
- **Test.** `BucketBoundsAndOrderTest`.
