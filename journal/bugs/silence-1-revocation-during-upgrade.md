# silence-1: during an upgrade, a revocation is acknowledged although a cut-off follower accepts the key

Status: fixed

- **Found by** a model's review of the argument of [residual-9](residual-9-fixes-wait-for-upgrade.md), on real processes. Kind: security. It takes a partition while some node still runs 0.4.0.
- **How it showed.** An upgraded leader answered `acknowledged: true` in 0.2 s, while an upgraded follower that was cut off accepted the key.
- **Cause.** `RevocationBarrier` waited for nobody below feature level 5, although only the lease needs that level.
- **Fix.** It waits at every level, and below 5 names each member that has not confirmed, since no short lease runs out there.
- **What remains.** A follower whose last poll came from 0.4.0 can confirm nothing. Naming it would fail every revocation of a rolling upgrade, so it is left out.
- **Test.** `KeyLeaseTest.revocationBeforeTheLevelRisesNamesASilentMemberButNoneOfAnEarlierRelease`, and `system-tests/cases/security/silence_1_revocation_during_upgrade.py`.
