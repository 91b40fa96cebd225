# dependency-10: a credentials profile can reach default addresses and run a command

Status: fixed

- **Found by** a model tester of the libraries' behaviour, by reading the SDK. Kind: a broken promise of the manual, that a node asks only the source which `node.yaml` names.
- **Cause.** The provider `profile` used the SDK's `ProfileCredentialsProvider`. With `role_arn` that asks the default region chain, the instance metadata service and the public STS endpoint, and it runs `credential_process`.
- **Fix.** Convoy reads the profile's three fixed keys itself, with the SDK's file parser. A profile with `role_arn` or `credential_process` fails each request, and health names the key. Ignoring them would sign with another identity than the AWS tools use.
- **Upgrade step.** A profile that relied on them needs the provider `web_identity`, `container` or `instance_profile`, or a job that writes the keys.
- **Tests.** `S3CredentialsTest.profileRunsNoCommand` and `profileAssumesNoRole`. The role's source does not exist there, so that the test contacts no address without the fix either.
