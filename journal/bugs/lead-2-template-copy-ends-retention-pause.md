# lead-2: the template copy that a promotion stores ends the pause of retention

Status: fixed

- **Found by** a model tester who followed up the leads of other reports. Kind: lost data.
- **Promise.** An index that took writes during the pause stays until its template is put again (lifecycle.md).
- **How it shows.** A follower has a local template that matches a followed stream, so its promotion stores `STREAM-local-NUMBER`. The former leader had moved the stream to a longer policy.
  The operator puts only the unchanged short policy, and the successor deletes its 100 events.
- **Cause.** The copy has a current origin, which `LifecyclePolicies` took for a user's confirmation. So have a template that a merge has rewritten, a restored component, and a copy of a policy,
  while a third cluster has yet to report.
- **Fix.** The change record of every resource that a merge or a promotion stores has `is_automatic`, and such a resource counts as unverified during a pause.
  A copy of a template is confirmed by a `PUT` of itself, or of another matching template that names the same policy.
- **Cost.** A copy of a policy needs its own `PUT` during a pause. Copies that 0.4.0 stored during a pause that is still running lack the flag.
- **Test.** `RetentionGuardTest`.
- **Script.** `system-tests/cases/catalog/lead_2_template_copy_ends_retention_pause.py`
