# documents-5: `{name}` in the multi-field of a dynamic template is not replaced

Status: open

- **Found by** a model tester of documents and searches.
- **Kind.** Wrong answer.
- **Trigger.** Plain use: a dynamic template with `{name}` or `{dynamic_type}` anywhere but in its top-level `null_value` and `type`.
- **Promise.** Dynamic rules follow OpenSearch, and what is not supported gets a 400.
- **How it shows.** With `"fields": {"{name}": {"type": "keyword"}}`, the field `depot` gets the multi-field `depot.{name}`. Queries on `depot.depot`
  get 200 and no hit; OpenSearch 3.5 finds the document.
- **Cause.** `DynamicRules` replaces `{name}` only in `null_value`, and `{dynamic_type}` only as the whole top-level `type`.
- **Suggested fix.** Replace both placeholders in every key and string of the definition, or refuse such a template.
- **Same mistake.** The same holds for `meta` and for the `null_value` of a multi-field.
- **Script.** `system-tests/cases/documents/documents_5_dynamic_template_name_placeholder.py`
