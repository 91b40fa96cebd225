# searchcheck-2: a null that exempts an index from a lifecycle policy is lost, and the policy deletes the index

Status: fixed

- **Found by** a model tester of the fix that lets a null setting undo a template's value.
- **Kind.** Lost data. Trigger: plain use.
- **Promise.** Each index is deleted by its own policy, and an unsupported key gets a 400.
- **How it shows.** An index template sets `index.lifecycle.name` to null, against its component's policy. `GET _index_template` omits the null, which
  OpenSearch shows. A tool that reads the template and puts it again therefore restores the policy, which deletes the next index. Also, `PUT /INDEX` with
  `"lifecycle": null` or a misspelt null key gets 200 and keeps the policy. OpenSearch answers 400.
- **Cause.** `ResourceEndpoints` renders only `SettingsChange.getUpdatedMap`. `Indices` and `TemplateContent.validateSettings` validate only the keys that have a value.
- **Fix.** `GET` of an index or component template shows its null settings. A null for an unknown key gets 400 in a new index or template.
- **Same mistake.** Cluster settings already refused it. That had also refused the usual removal of a remote cluster, whose options such as
  `skip_unavailable` and `mode` may be null again.
- **Cost.** A template exported with a null for a setting that Convoy lacks gets 400, as it does with a value.
- **Tests.** `ResourceEndpointsTest`, `AmbiguousRetentionTest`.
