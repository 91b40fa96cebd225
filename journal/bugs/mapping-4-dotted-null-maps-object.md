# mapping-4: a null under a dotted name maps its parent as an object

Status: fixed

- **Found by** a model tester of searches, mappings and clients.
- **Promise.** Dynamic rules follow OpenSearch.
- **How it shows.** After `{"depot.name": null}`, a number in `depot` gets 400. OpenSearch 3.5 maps nothing for the null and answers 201.
  Release 034bf420 has it too.
- **Cause.** `StructureParser.parseUnmapped` added the implied object without looking at the value.
- **Fix.** A null adds no object.
- **Cost.** No cost.
- **Script.** `system-tests/cases/writes/mapping_4_dotted_null_maps_object.py`
