# manual-2: a mapping that a merge has taken above the field limit refuses every change

Status: dismissed

- **Found by** a model tester of merges, on real processes.
- **What happens.** Two leaders each add fields, and the merged mapping exceeds `index.mapping.total_fields.limit`. `PUT _mapping` with `{"dynamic": false}` then gets 400,
  although it adds no field.
- **Why it breaks no promise.** The error names the limit, nothing is changed, and documents with mapped fields are still stored. The same holds after a user lowers the
  limit. By reading `CommitLoop.mergeMappings`, the request succeeds once the limit is raised.
