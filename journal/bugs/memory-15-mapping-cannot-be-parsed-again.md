# memory-15: an accepted mapping cannot be parsed again, and the index stops working

Status: fixed

- **Found by** a model tester of memory limits.
- **How it showed.** A field with a dotted name of 15 components and a `meta` 180 levels deep got 200. Then searches, writes and mapping
  updates got 400 for the nesting depth.
- **Cause.** Each dot expands into two levels of JSON, and the stored text was parsed with the limit of requests.
- **Fix.** A request's `meta` may be 32 levels deep, so the deepest field fits the limit. `Mapping.parse` reads stored text with twice the
  limit, so an affected index works again.
- **Same mistake.** The `meta` of a dynamic template has the same limit. One that is already stored stays within the doubled limit.
- **Cost.** `pretty` and `filter_path` still cannot reformat a response that holds such a stored mapping.
- **Tests.** `MappingSizeLimitTest`, `DynamicFieldTest.storedMappingBeyondTheNestingLimitTakesDocuments`.
