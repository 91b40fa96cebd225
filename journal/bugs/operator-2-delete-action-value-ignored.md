# operator-2: the `delete` action ignores its value and deletes at once

Status: fixed

- **Found by** a model tester of the operator's tools.
- **How it showed.** `"delete": {"min_age": "30d"}`, `false` and `null` as the action each got 200, and 100 of 100 events were gone
  within 8 s of the rollover.
- **Cause.** `LifecyclePolicy.parse` only asked whether the key exists, and the phase's `min_age` defaults to 0.
- **Fix.** Every action must be an object with known keys. `delete` takes only a boolean `delete_searchable_snapshot`, which exported
  policies have. A stored policy that is invalid now deletes nothing, as in operator-1.
- **Same mistake.** `"min_age": null` meant "never", and `"rollover": null` or `{"max_age": null}` meant no rollover; all are refused.
  The value of `set_priority` is checked in requests only, since it has no effect. A missing `min_age` still means 0, as in Elasticsearch.
- **Cost.** As in operator-1.
- **Test.** `AmbiguousRetentionTest`.
