# ratis-7: a controller's Raft server never closes if its disk fills while it catches up

Status: fixed

- **Found by** one run of `DiskFailureTest` on a loaded machine. Kind: outage until a restart. It was not run on 034bf420.
- **How it showed.** One controller had just restarted Raft after a full disk when all three disks filled. After space was freed, the cluster had no Raft leader
  for the two minutes that the test waited. That controller's log was never closed, and its `members.tmp` and `raft-meta.conf` were empty.
- **Cause,** from those files and the source of Ratis. The failed write of the members made the supervisor close the server. The close waits until the committed entries
  are applied. The next configuration entry failed to write `raft-meta.conf`, after which Ratis's updater applies nothing and never ends.
- **Fix.** `RaftMember.close` first waits until the commits are applied. A failure during that wait makes Ratis stop by itself.
- **Second fix.** A configuration entry can commit between that wait and the close. A close that takes a minute therefore halts the node with status 70 (`CloseWatchdog`), and its supervisor restarts it.
  That race was never reproduced, and `CloseWatchdogTest` covers only the timeout.
- **Cost.** A disk that stalls for a minute during a close halts the node too.
- **Test.** `RaftRpcTest.closeEndsIfApplyingAConfigurationFails`. A script that aimed full disks at that moment did not hit it on the unfixed code.
