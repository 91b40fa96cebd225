# searchcheck-2: a null that exempts an index from a lifecycle policy is lost, and the policy deletes the index

Status: open

- **Found by** a model tester of the fix that lets a null setting undo a template's value.
- **Kind.** Lost data. Trigger: plain use.
- **Promise.** Each index is deleted by its own policy, and an unsupported key gets a 400.
- **How it shows.** An index template sets `index.lifecycle.name` to null, against its component's policy. `GET _index_template` omits the null, which
  OpenSearch shows. A tool that reads the template and puts it again therefore restores the policy, which deletes the next index. Also, `PUT /INDEX` with
  `"lifecycle": null` or a misspelt null key gets 200 and keeps the policy. OpenSearch answers 400.
- **Cause.** `ResourceEndpoints` renders only `SettingsChange.getUpdatedMap`. `Indices` and `TemplateContent.validateSettings` validate only the keys that have a value.
- **Suggested fix.** Render the null settings. Refuse a null for an unknown key in a new index or template.
- **Same mistake.** `GET _component_template`.
- **Script.** `system-tests/cases/documents/searchcheck_2_null_setting_is_lost.py`
