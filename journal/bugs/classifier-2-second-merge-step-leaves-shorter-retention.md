# classifier-2: a generation from a replaced template can keep the shorter retention

Status: fixed

- **Found by** the simulator, with seed 70007040 at 0d6ab027. A model traced it with a debugger. It was not run on real processes. Kind: early deletion.
- **How it shows.** West replaces a template. Home is promoted without that change and creates a generation, and both then change the policy that the new template names.
  The first step of the merge keeps the generation's 42.5 s, which exceeds home's 37.0 s. The second moves the template to a copy of west's 58.8 s, and does not extend the generation.
- **Cause, by reading.** `RetentionGuard.extendToUnseenTemplates` misses it, because another template matches the stream in west's catalog.
- **Checker.** It skipped both steps, because its trial rollover was refused, so it may miss similar cases.
- **Fix.** The first step [holds](../retention-holds.md) the generation, because the unseen template names another policy. It no longer compares the two retentions, which a later step can change.
- **Cost.** The generation stays until a user puts or names its policy, even if the new policy is shorter.
- **Test.** `RetentionGuardTest.generationIsHeldIfBothLeadersChangedThePolicyOfAnUnseenTemplate`. Without the fix, the generation keeps 100 hours while the template has 200. In that test the former leader lacks the stream, which the check also skipped.
