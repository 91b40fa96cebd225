# documents-3: a dynamic template gives a detected `yyyy/MM/dd` date the default format, which cannot parse it

Status: fixed

- **Found by** a model tester of documents and searches.
- **Kind.** Wrong answer; valid documents are refused.
- **Trigger.** Plain use: a dynamic template that maps detected dates as `date` without a `format`, and a new field whose first value is `yyyy/MM/dd`
  or `yyyy/MM/dd HH:mm:ss`.
- **Promise.** Dynamic rules follow OpenSearch, apart from the listed differences.
- **How it shows.** With `ignore_malformed` in the template, documents get 201 and the field is never indexed. Without it, each gets 400.
  OpenSearch 3.5 adds the format `yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis` to the field and indexes them.
- **Cause.** `DynamicRules.inferDefinition` sets the detected format only if no template matches.
- **Fix.** The detected format is set on every new definition of type `date` that has no `format`.
- **Same mistake.** None found.
- **Cost.** A field that is already mapped keeps its format, until the next rollover in a stream.
- **Test.** `DynamicFieldTest`.
