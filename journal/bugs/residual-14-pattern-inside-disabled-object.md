# residual-14: a field pattern ignores paths inside a disabled object, so its negation in `_delete_by_query` deletes those documents

Status: fixed

- **Kind.** Lost data. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** A negated query has a pattern such as `*.id`. It selects no disabled object, but matches a path inside one. docs/search.md
  states this limit.
- **Cause.** The mapping has no fields below a disabled object. Refusing every pattern that could match one would fail each pattern that
  starts with a wildcard.
- **Remains from** [searchcheck-4](searchcheck-4-exists-ignores-disabled-child.md).
- **Fix.** Under `must_not` or `NOT`, a pattern that can match a path inside a disabled object gets a 400 that names the object
  (`Negation`). Without a negation it only misses documents, and still works.
- **Same mistake.** The rule covers `exists`, `multi_match`, and the fields and `_exists_` of `query_string`. `*` and a pattern with
  `lenient: true` are defined as the searchable fields, and stay.
- **Cost.** Searches get the same 400 as `_delete_by_query`, so a search shows what a deletion would do.
- **Test.** `UnsearchableFieldTest.refusesAQueryWhoseMatchesAreUnknown`.
