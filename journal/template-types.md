# The field types of ECS

32 of ECS's 42 component templates got 400. All 42 of ECS 9.7.0-dev now load (measured). Its sample index template allows 3,000 fields and has 3,430, so that limit must be raised.

No type has a storage format of its own. `DeclaredType` maps each name to an existing column type, and `Rounding` reduces values in the one converter that the tail, merges and sealing
share. Followers, sealed generations and erasure therefore need no new code, which `ExportedTemplateTest` checks.

| Type | Chosen | Not built |
|---|---|---|
| `scaled_float`, `half_float` | Rounded, in a `double` or `float` column | Integer columns would be smaller, but every aggregation would need the factor |
| `flattened` | Stored only; a query that names it gets 400 | Dynamic sub-fields would hit the field limit, and `a` would conflict with `a.b`. Keyed terms need the key in the log's bindings |
| `nested` | Stored only | Indexing it as an object would match across its elements |
| `constant_keyword` | A keyword, without `value` | A constant for documents that lack the field needs a rule in every query, sort and aggregation |

I expected OpenSearch to round the bounds of a range for `half_float` and not for `scaled_float`. The recorded answers of 3.5 show the opposite, and Convoy follows them.

`index.mapping.ignore_malformed` is only read by the primary, since copies skip every malformed value that is in the log. `index.query.default_field` would change results, so it takes only `*`.

Still missing: `unsigned_long`, `date_nanos`, field aliases, normalizers, per-item `dynamic_templates` and `data_retention`. All get 400.
