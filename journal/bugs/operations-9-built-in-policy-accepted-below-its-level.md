# operations-9: a built-in policy's name is accepted below feature level 4

Status: fixed

- **Found by** a model tester of operations, once and without a script.
- **How it showed.** During an upgrade from 0.3.0, `index.lifecycle.name: _retention:1d` was accepted. The nodes of 0.3.0 then reported a missing policy, and the cluster stayed yellow.
- **Cause.** Only a template's `lifecycle` key was tested against the capability, not the policy name that it becomes.
- **Fix.** `IndexSettings.checkRequestedSettings` refuses the name in a template, an index creation and a settings update.
- **Rejected.** Testing it in `IndexSettings.checkCapability`, which also runs when an index is created from a template. A template that 0.4.0 has accepted would then fail writes with 400.
- **Test.** `DataRetentionTest.builtInPolicyIsRefusedByNameBelowItsFeatureLevel`.
