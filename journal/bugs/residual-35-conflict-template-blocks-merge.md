# residual-35: a user's template for `convoy-conflicts` can block the merge of a tail

Status: fixed

- **Found by** a model's reading of [catalog-10](catalog-10-full-catalog-blocks-merge.md), and shown by a test of the real classes. Kind: hang.
- **How it showed.** A user's template gives that stream a mapping that refuses a conflict entry. Reads stay `incomplete` until the user corrects it.
- **Cause.** The merge waits until its conflict entries are stored.
- **Fix.** Every generation of the stream gets the built-in mapping. A user's template gives only settings and the policy.
- **Same mistake.** A mapping update can add a multi-field that refuses entries, and a generation of an earlier release can have the user's mapping. `ConflictStream`
  rolls such a write index over when it refuses an entry, from feature level 3 on.
- **Rejected.** Validating the template would have to foresee every refusal, such as a keyword multi-field of a long source, and would miss stored templates.
- **Cost.** The mappings of a user's template for this stream are ignored.
- **Tests.** `UnblockedTakeoverTest.templateOfTheConflictStreamGivesItSettingsButNoMapping` and
  `system-tests/cases/merge/residual_35_conflict_template_blocks_merge.py`.
