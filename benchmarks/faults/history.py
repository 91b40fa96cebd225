"""Fills the streams with old generations before the load starts."""
import asyncio

from cluster import Cluster
from http_client import call_api, get_time, log_message, wait_until
from load import BASE_TIMESTAMP

MILLIS_PER_HOUR = 3_600_000
# The local object store takes hours for an upload of every shard.
GENERATIONS_PER_EVENT = 32


async def create_history(cluster: Cluster, stream_count: int, generation_count: int) -> None:
    """Rolls the streams over until they have generation_count generations. Some get an event of their hour."""
    port = cluster.get_port("home")
    streams = [f"ev-{number}" for number in range(stream_count)]
    for generation in range(await cluster.count_generations("home") // stream_count, generation_count):
        start = get_time()
        timestamp = BASE_TIMESTAMP - (generation_count - generation) * MILLIS_PER_HOUR
        response = await call_api(port, "POST", "/_bulk", "".join(
            f'{{"create":{{"_index":"{stream}"}}}}\n{{"@timestamp":{timestamp},"bulk":-1,"note":"parcel delivered"}}\n'
            for stream in streams[generation % min(stream_count, GENERATIONS_PER_EVENT)::GENERATIONS_PER_EVENT]))
        if response["errors"]:
            raise RuntimeError(f"the bulk of generation {generation} has errors")
        await asyncio.gather(*(call_api(port, "POST", f"/{stream}/_rollover") for stream in streams))
        log_message(f"generation {generation + 1} after {get_time() - start:.1f} s")
    await wait_until(cluster.is_normal, 600, "every region is green")
