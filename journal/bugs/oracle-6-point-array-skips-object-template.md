# oracle-6: a point that is spelled as an array skips a `geo_point` template for objects

Status: fixed

- **Found by** a model tester of searches, mappings and clients.
- **Kind.** Broken promise: the field gets a wrong type. Trigger: plain use.
- **Promise.** Dynamic rules follow OpenSearch.
- **How it shows.** Under a `geo_point` template with `match_mapping_type: object`, a first value of `[10.5, 60.5]` maps the field as `float`. A later point that
  is an object then gets 400, and so does a geo query. OpenSearch 3.5 maps a `geo_point` and counts both. Release 034bf420 has it too.
- **Cause.** `StructureParser.inferFromValue` matches templates against the elements only. OpenSearch also matches the array itself as an object.
- **Fix.** An unmapped array takes the template for objects if that maps a `geo_point`. Only the primary infers types, so no level is needed.
- **Cost.** A field that is already mapped keeps its type until a rollover.
- **Test.** `DynamicFieldTest`.
- **Script.** `system-tests/cases/writes/oracle_6_point_array_skips_object_template.py`
