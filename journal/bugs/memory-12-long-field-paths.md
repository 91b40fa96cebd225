# memory-12: a document with long nested field names runs out of memory

Status: fixed

- **Found by** a model tester of memory limits.
- **How it showed.** A document of 730 KB had 18 nested objects with names of 40,000 characters, and 900 numbers in the innermost.
- **Cause.** Nothing limited a path's length, and the parser and the mapping build the full path of every field.
- **Fix.** `MappingRequestLimits` refuses a new path of over 4,096 characters with 400, before the paths below it are built.
- **Same mistake.** Explicit mappings and templates get the same check. The weigher of the mapping cache now counts paths.
- **Cost.** Longer paths that are already mapped still take values, but no new fields below them. If a former leader's tail needs such a
  field, its document goes to `convoy-conflicts`.
- **Tests.** `DynamicFieldTest`, `MappingSizeLimitTest`.
