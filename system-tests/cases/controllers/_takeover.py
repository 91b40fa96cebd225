"""Times a takeover by the bulks of a running load."""
import time
from typing import Optional

from common import call_api, wait_until
from faults import Load

TAKEOVER_LIMIT_SECONDS = 60


def measure_takeover(load: Load) -> Optional[float]:
    """Returns the seconds until a bulk is acknowledged whole that was sent after the fault had taken effect, or None at the limit."""
    sent_after = time.monotonic() + 1
    return wait_until(lambda: any(bulk.start > sent_after and bulk.statuses[201] == load.bulk_size for bulk in list(load.bulks)),
                      TAKEOVER_LIMIT_SECONDS)


def get_epoch(port: int) -> int:
    return call_api(port, "GET", "/_failover")["epoch"]
