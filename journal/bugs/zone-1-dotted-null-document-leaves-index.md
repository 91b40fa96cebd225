# zone-1: a document with a null under a dotted name leaves its index in a join

Status: fixed

- **Found by** a model tester of the mapping fixes.
- **Kind.** An acknowledged document is missing from its index. Trigger: plain writes and a failover.
- **Promise.** A returning leader's writes are searchable, as if both clusters' operations had run in order. Dynamic rules follow OpenSearch.
- **How it shows.** Home acknowledges `{"depot.name": null}` and then `{"depot": 5}`. A join moves the first document to `convoy-conflicts`, although
  no cluster wrote that id or had a conflicting mapping. Writing it again gets 400, where OpenSearch 3.5 answers 201.
  It is a regression of [mapping-4](mapping-4-dotted-null-maps-object.md): release 034bf420 refuses the second document and keeps the first.
- **Cause.** The null no longer maps `depot`, but `StructureParser.parseProperty` still refuses a null below a field that is not an object.
- **Fix.** It skips such a null, as OpenSearch does.
- **Cost.** None.
- **Script.** `system-tests/cases/catalog/zone_1_dotted_null_document_leaves_index.py`
