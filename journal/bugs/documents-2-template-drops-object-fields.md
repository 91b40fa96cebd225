# documents-2: a later template drops the fields or the parameters of an object that an earlier one defines

Status: fixed

- **Found by** a model tester of documents and searches.
- **Kind.** Wrong answer, and lost data through `_delete_by_query`.
- **Trigger.** Plain use: two layers of a new index's mapping (components, the index template, the body of `PUT /{index}`) define one object, and one
  of them has no `properties`, as in `{"type": "object", "dynamic": false}`.
- **Promise.** Mappings follow OpenSearch's rules, which merge object fields. api.md lets a later *field* replace an earlier one of the same name,
  and the two definitions are merged if both have `properties`.
- **How it shows.** If the later layer has no `properties`, all the earlier fields of the object are gone without an error. They are then mapped
  dynamically with other types, or not indexed under `dynamic: false`, or refused under `strict`. The script's `must_not` deletes 10 documents instead of 5.
  If the earlier layer has no `properties`, its `enabled: false` or `dynamic` is lost. OpenSearch 3.5 keeps both in each case.
- **Cause.** `Indices.overrideFields` merges two definitions only if both have the key `properties`.
- **Fix.** Two definitions are merged whenever both are objects.
- **Same mistake.** `PUT _mapping` already merged objects. The root's `_meta` is still replaced as a whole, which changes no result.
- **Cost.** An index that was created from such templates keeps its mapping. A stream gets the merged one at its next rollover.
- **Test.** `TemplateCompositionTest`.
