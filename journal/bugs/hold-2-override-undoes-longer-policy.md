# hold-2: a template that another merge created shortens the next generations of a stream

Status: fixed

- **Found by** the simulator, with seed 353006466 of `--catalogs` at 228c767e. It was not run on real processes. Kind: early deletion.
- **How it shows.** One leader's merge keeps a stream's retention through a template `STREAM-local-NUMBER`. Another leader lengthens the stream's policy, and then merges that template. The existing generations
  are held, but later ones get the former, shorter retention.
- **Cause.** A template from a cluster that knew the stream counted as a user's choice.
- **Fix.** `MergedRetention` also protects a stream that such an override governs. It gets a new override with the longer policy.
- **Cost.** A user's own template of priority 9223372036854775807 is treated like an override, if the other leader has changed the stream's policy or template meanwhile.
- **Test.** `RetentionGuardTest.overrideOfAnotherMergeDoesNotUndoALongerPolicy`.
