# residual-18: data that an earlier release stored wrongly stays wrong after the upgrade

Status: suspected

- **Kind.** Wrong answers. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** An earlier release logged a damaged value ([journal-11](journal-11-update-logs-damaged-page.md)), stored a replay twice
  ([search-2](search-2-term-directory-persists-corruption.md)), left a field unindexed ([writes-2](writes-2-write-with-stale-mapping.md)),
  converted a numeric id ([writes-14](writes-14-numeric-ids-collide.md)), built a wrong mapping
  ([documents-2](documents-2-template-drops-object-fields.md), [documents-3](documents-3-dynamic-template-loses-date-format.md),
  [documents-5](documents-5-dynamic-template-name-placeholder.md)), or merged two unrelated indices
  ([catalog-3](catalog-3-expired-index-overrides-successor.md), [catalog-4](catalog-4-merge-drops-versions.md)).
- **Cause.** The fixes prevent new cases. The stored data has valid checksums, and nothing repairs it.
