# fleet-1: the health gauge of a data node omits a failing repository

Status: fixed

- **Found by** a warning of Micrometer in every data node's log of the [sixth run](../where-the-time-goes.md#sixth-run). Kind: missed alert. It came with a fix after 0.4.0, and was never released.
- **How it showed.** `convoy_health_problem{check="snapshots"}` had only the first of two checks with that name, so it stayed 0 while a repository or a policy failed. `_cluster/health` listed the problem.
- **Cause.** Micrometer ignores a second gauge with the same name and tags.
- **Fix.** `MonitorRegistry` registers one gauge per name, which asks all checks of that name.
- **Test.** `MonitorRegistryTest`.
