# The field types of ECS

32 of ECS's 42 component templates got 400. All 42 of ECS 9.7.0-dev now load (measured). Its sample index template allows 3,000 fields and has 3,430, so that limit must be raised.

No type has a storage format of its own. `DeclaredType` maps each name to an existing column type, and `Rounding` reduces values in the one converter that the tail, merges and sealing
share. Followers, sealed generations and erasure therefore need no new code, which `ExportedTemplateTest` checks.

| Type | Chosen | Not built |
|---|---|---|
| `scaled_float`, `half_float` | Rounded, in a `double` or `float` column | Integer columns would be smaller, but every aggregation would need the factor |
| `flattened` | The log binds the whole JSON member as one value, and the converter gives each leaf the terms `KEY\0VALUE` and `\0VALUE` in one column | Dynamic sub-fields would hit the field limit, and `a` would conflict with `a.b`. Sorting and aggregating by a key would need a column that filters its terms by prefix |
| `nested` | Stored only | Indexing it as an object would match across its elements |
| `constant_keyword` | No column. A query is decided when it is compiled, and sorts and aggregations take the value as `missing` | Taking the value from the first document: two leaders would take different ones |
| `date_nanos` | A `date` column, and a hidden `long` column that sorts and bounds inside a millisecond read | One column of nanoseconds would need a unit in the time ranges, retry windows, segment order and every date aggregation |
| `alias` | A field definition with another `columnName` | Rewriting the request would have to know every place that names a field, `query_string` included |
| Normalizers | The controller copies the filters from the settings into the field | Copies index from the log, which has no settings |
| `data_retention` | A policy name that holds the retention | A stored policy could be edited, deleted and merged apart from its template |
| An item's `dynamic_templates` | The primary parses once under a mapping that prefers them, and keeps only the new fields | A mapping request from the coordinator could miss a rollover |

I expected OpenSearch to round the bounds of a range for `half_float` and not for `scaled_float`. The recorded answers of 3.5 show the opposite, and Convoy follows them.

`index.mapping.ignore_malformed` is only read by the primary, since copies skip every malformed value that is in the log. `index.query.default_field` would change results, so it takes only `*`.

The term directory knows only a shard's logged mapping. An alias or a constant can be added to the catalog alone, so a lookup first checks each index's mapping.
