"""Promise: ConvoySnapshotOld fires once no cluster has taken a snapshot for 26 hours.

Steps: only home takes snapshots, so east exports NaN. Home goes dark 10 minutes after a snapshot. Evaluate the rule after 25 and 27 hours.
Expected: it fires at the second time only, and never where no cluster has snapshots.
--control keeps home's series.
"""
from _alerts import is_firing
from _operations import IS_CONTROL, Deployment, run_case

ALERT = "ConvoySnapshotOld"


def run_steps(_: Deployment) -> tuple[bool, str]:
    east = {'convoy_snapshot_age_seconds{cluster="east"}': " ".join(["NaN"] * 1700)}
    both = {**east, 'convoy_snapshot_age_seconds{cluster="home"}': "0+60x1700" if IS_CONTROL else "0+60x10 stale"}
    actual = [is_firing(ALERT, series, hour * 60, evaluation_minutes=60) for series, hour in ((both, 25), (both, 27), (east, 27))]
    return actual != [False, True, False], f"firing after 25 h, after 27 h, and without snapshots: {actual}"


run_case(run_steps)
