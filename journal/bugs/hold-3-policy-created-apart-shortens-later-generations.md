# hold-3: a policy of the same name from another leader shortens the next generations of a stream

Status: fixed

- **Found by** the simulator, with seed 163002669 of `--catalogs` at 10fdf433. It was not run on real processes. Kind: early deletion.
- **How it shows.** West is promoted without east's stream, and creates a shorter policy with the name of that stream's. It then adopts the stream, which needs no override, because another template with a longer retention applies there.
  East is promoted again, with a change that takes the stream out of that template, and merges west's policy. The existing generations are held. Later ones get 26 s, although east kept them for 54 s and west for ever.
- **Cause.** `MergedRetention` protected only streams that the other cluster's marks did not cover. West's covered the stream by then, though not when its user created the policy.
- **Fix.** It also protects a stream whose next generation keeps a policy name that the merge has given to a policy created apart. The seed passes at 10fdf433 with only this change.
- **What failed first.** Protecting every stream whose policy was so replaced also overrode a user's later template that named another policy, which an existing test showed.
- **Cost.** A user who deletes a policy and creates a shorter one of that name, while another leader still uses the first, must delete the stream's override after the merge.
- **Test.** `RetentionGuardTest.streamKeepsItsPolicyAgainstOneOfThatNameWhoseAuthorGotTheStreamOnlyLater`.
