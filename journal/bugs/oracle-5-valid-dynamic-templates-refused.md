# oracle-5: valid dynamic templates with `{dynamic_type}` or `{name}` get 400

Status: fixed

- **Found by** a model tester of searches, mappings and clients.
- **Kind.** Broken promise, with a clear refusal. Trigger: plain use.
- **Promise.** Dynamic rules follow OpenSearch, and a template may use `{name}` and `{dynamic_type}`.
- **How it shows.** A template with no `match_mapping_type` or with `*`, and the mapping `{"type": "{dynamic_type}", "doc_values": false}`, gets 400. So does
  one with `ignore_malformed`. OpenSearch 3.5 accepts both. It also accepts a placeholder as a multi-field's type or as an analyzer;
  [documents-5](documents-5-dynamic-template-name-placeholder.md) kept those two refusals, but docs/mappings.md does not list them. Release 034bf420 has it too.
- **Cause.** `DynamicRules.validateTemplates` validates `*` as `text` alone, and without replacing the placeholders.
- **Fix.** A template is also accepted if it is valid, with its placeholders replaced, for some type that it matches. `doc_values: false` of a
  template for all types is dropped for `text`.
- **Cost.** Below feature level 3 these templates still get 400, because older nodes cannot read them. A value for which the template is
  invalid gets 400 when it is written.
- **Test.** `DynamicFieldTest`.
- **Script.** `system-tests/cases/writes/oracle_5_valid_dynamic_templates_refused.py`
