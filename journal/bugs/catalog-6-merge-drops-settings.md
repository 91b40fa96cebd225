# catalog-6: the merge of two indices drops the settings of one, and the other's policy deletes its documents

Status: fixed

- **Found by** a model tester of the catalog across regions.
- **How it showed.** During a partition home created `orders` with a 365 d policy and a `max_result_window`, and the promoted east
  created it with a 20 s policy. The merged index had neither setting, and home's 10 documents were deleted.
- **Cause.** Changes of settings are keyed by UUID, so they reached only the hidden index, which retention deletes with its target.
- **Fix.** The target gets the longer of the two policies, and every other recorded setting of the hidden index for which it has no
  later change.
- **Same mistake.** Fixed: a joiner's index, an index without a policy, a hidden index that a later leader adopts without its target,
  and a change of the target's policy by a leader that did not know of the hidden index. Other settings of the creating request have no
  record, and the target's stay.
- **Rejected.** Adopting the index as `-recovered-` whenever the policies differ would hide its documents from the name.
- **Cost.** A merge with an index without a policy ends the target's retention until a user sets one.
- **Test.** `RetentionGuardTest.mergeOfTwoIndicesKeepsTheLongerPolicyAndTheSettingsOfBoth` and the test after it.
