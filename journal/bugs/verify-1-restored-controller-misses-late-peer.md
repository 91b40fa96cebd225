# verify-1: a restored controller that lists only itself can abstain for good

Status: fixed

- **Found by** a model reviewer, in runs of `ControllerRepairTest` with delayed messages. It was not run on separate processes. The fix of
  [store-2](store-2-disk-from-before-growth.md) added this path, so no release has it.
- **Kind.** Availability. Trigger: the disk and the configuration from before the growth to three controllers.
- **How it showed.** The controller moved its files aside when the first peer answered, and then did not rejoin within a minute.
- **Cause.** It learned the address of a polling peer only while it was the only member. Its own poll needs both peers, and a follower sends it no Raft message.
- **Fix.** A controller whose configuration lists only itself always learns those addresses.
- **Same mistake.** A peer that finished its poll while this controller was down still sends it nothing. The manual asks to list all controllers in each file.
- **Cost.** None.
- **Test.** `ControllerRepairTest.controllerThatListsOnlyItselfPollsAPeerThatStartsLate`.
