# documents-4: dynamic templates are not applied to the objects of a dotted field name

Status: fixed

- **Found by** a model tester of documents and searches.
- **Kind.** Broken promise; valid documents are refused, and shippers drop them.
- **Trigger.** Plain use: a dynamic template for objects (`enabled: false`, `dynamic`, or fixed `properties`), and a document that first names the object in a dotted key.
- **Promise.** Dynamic rules follow OpenSearch, apart from the listed differences.
- **How it shows.** After `{"raw.value": 1}` the object `raw` is a plain dynamic object for the life of the index. `{"raw": {"value": "open"}}` then gets 400,
  and every key below `raw` counts toward the field limit. OpenSearch 3.5 applies the template and accepts both.
- **Cause.** For a name with several components, `StructureParser.parseUnmapped` adds an empty definition and never asks `DynamicRules`.
- **Fix.** `DynamicRules.inferObjectDefinition` applies the matching template if it gives an object. One that gives a leaf type is ignored,
  so documents that were valid stay valid; OpenSearch refuses them.
- **Same mistake.** See documents-3 and documents-5.
- **Cost.** None.
- **Test.** `DynamicFieldTest`.
