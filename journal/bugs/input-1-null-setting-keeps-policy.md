# input-1: a null `index.lifecycle.name` is dropped, so the template's policy deletes the index

Status: fixed

- **Found by** a model that read the settings code for siblings of operator-2.
- **How it showed.** An index was created with `"index.lifecycle.name": null` to exempt it from its template's policy. The request
  got 200, and the policy deleted the index. A null in an index template did not undo a component's setting either.
- **Cause.** `IndexEndpoints` and `TemplateContent` took only the updated keys of the flattened settings.
- **Fix.** The null keys travel in `CreateIndex.reset_settings` and `TemplateContent.resetKeys`, and remove earlier layers' values.
- **Same mistake.** A key that a request spells twice with different values, flat and nested, took the last one. A null for a
  misspelled cluster setting got 200. Both get 400 now; a stored template with such a key stays readable.
- **Cost.** A new field in a command, which a leading controller of an earlier release ignores. A stored template with a null gives
  later indices the default in place of its component's value.
- **Test.** `AmbiguousRetentionTest`.
