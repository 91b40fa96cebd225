# searchcheck-1: a dynamic template without a type gives its leaf parameters to objects, so valid documents get 400

Status: fixed

- **Found by** a model tester of the fix of documents-4.
- **Kind.** Regression for dotted names, and a broken promise for nested objects. Trigger: plain use.
- **Promise.** Dynamic rules follow OpenSearch.
- **How it shows.** Under the template `{"match": "*", "mapping": {"index": false}}`, the document `{"a.b": 1}` gets 400 with `unsupported parameter
  [index] with value [false] on mapper [a] of type [object]`. Release 034bf420 and OpenSearch store it. `{"a": {"b": 1}}` got that 400 in
  034bf420 too, and OpenSearch stores it. Shippers drop a 400.
- **Cause.** `DynamicRules.applyTemplate` gives the detected type `object` all parameters of the template. Since documents-4,
  `inferObjectDefinition` does so for dotted names as well.
- **Fix.** The definition of an object keeps only `type`, `properties`, `dynamic` and `enabled`, for nested and dotted names alike.
- **Same mistake.** That covers every leaf parameter and condition.
- **Cost.** None.
- **Test.** `DynamicFieldTest.leafParametersOfATemplateWithoutATypeSkipObjects`.
