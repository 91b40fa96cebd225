# documents-5: `{name}` in the multi-field of a dynamic template is not replaced

Status: fixed

- **Found by** a model tester of documents and searches.
- **Kind.** Wrong answer.
- **Trigger.** Plain use: a dynamic template with `{name}` or `{dynamic_type}` anywhere but in its top-level `null_value` and `type`.
- **Promise.** Dynamic rules follow OpenSearch, and what is not supported gets a 400.
- **How it shows.** With `"fields": {"{name}": {"type": "keyword"}}`, the field `depot` gets the multi-field `depot.{name}`. Queries on `depot.depot`
  get 200 and no hit; OpenSearch 3.5 finds the document.
- **Cause.** `DynamicRules` replaces `{name}` only in `null_value`, and `{dynamic_type}` only as the whole top-level `type`.
- **Fix.** Both placeholders are replaced in every key and string of a new field's definition.
- **Same mistake.** That covers `meta` and the `null_value` of a multi-field. A placeholder as a multi-field's `type` or as an analyzer still
  gets 400 with the template, since nodes of earlier releases could not read such a mapping.
- **Cost.** A field that is already mapped keeps its multi-field's name.
- **Test.** `DynamicFieldTest`.
