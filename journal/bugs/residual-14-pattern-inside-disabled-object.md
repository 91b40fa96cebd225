# residual-14: a field pattern ignores paths inside a disabled object, so its negation in `_delete_by_query` deletes those documents

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A negated query has a pattern such as `*.id`. It selects no disabled object, but matches a path inside one. docs/search.md
  states this limit.
- **Cause.** The mapping has no fields below a disabled object. Refusing every pattern that could match one would fail each pattern that
  starts with a wildcard.
- **Remains from** [searchcheck-4](searchcheck-4-exists-ignores-disabled-child.md).
