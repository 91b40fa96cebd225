# operator-1: a `min_age` of "1M" is read as one minute, and retention deletes the data

Status: fixed

- **Found by** a model tester of the operator's tools.
- **How it showed.** A policy with `"min_age": "1M"` got 200, and 100 of 100 events were deleted 60 s after the rollover. In date math
  `M` is a month, and Elasticsearch refuses it in a duration.
- **Cause.** `Quantities.parse` lowercased the text before it looked up the unit.
- **Fix.** `Quantities.parseDuration` refuses the unit `M`, and names `m` and `d`. `LifecyclePolicy.validate` checks a request.
  `LifecyclePolicy.parse` reads a stored policy and never fails: an invalid one deletes nothing, keeps a valid rollover action, and
  `LifecyclePolicies.findProblem` reports it to health and `_ilm/explain`.
- **Same mistake.** Every other duration goes through the same method: `max_age`, settings, key expiration, `timeout`, `scroll` and
  `fixed_interval`. A stored index or cluster setting keeps its meaning through `parseStoredDuration`; none of them deletes data. The
  settings of a template are now validated only when it is put, because a stored "1M" would otherwise fail every rollover.
- **Rejected.** Reading a stored "1M" as 30 days guesses, and a guess that is too short deletes. Ignoring the whole invalid policy
  would also stop its rollovers.
- **Cost.** An upgraded cluster with such a policy keeps its data until the policy is put again. While a controller of an earlier
  release leads, it still accepts and applies the policy.
- **Tests.** `AmbiguousRetentionTest`, `QuantitiesTest`.
