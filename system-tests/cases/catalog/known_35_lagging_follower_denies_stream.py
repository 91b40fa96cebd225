"""A follower that lags its leader answers the rollover of an existing stream with 400 "not a data stream".

Steps: cut east off, create a stream at home, and roll it over on east. Heal, and roll over a name that no cluster has.
Expected: a retryable refusal for the stream, and 400 for the other name. --control leaves the partition out, and expects the follower's 403.
"""
import sys

from common import STREAM_TEMPLATE, Cluster, call_api, is_writable, run_scenario, send_request, wait_until

IS_CONTROL = "--control" in sys.argv


def check_rollovers(cluster: Cluster) -> tuple[bool, str]:
    home, east = cluster.get_port("home"), cluster.get_port("east")

    def create_stream(name: str, is_awaited: bool) -> None:
        call_api(home, "PUT", f"/_data_stream/{name}")
        wait_until(lambda: not is_awaited or send_request(east, "GET", f"/_data_stream/{name}")[0] == 200, 60, f"east has {name}")

    wait_until(lambda: is_writable(home), 60, "home is writable")
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    create_stream("ev-old", is_awaited=True)
    if not IS_CONTROL:
        cluster.run_command("partition", "home", "east")
    create_stream("ev-new", is_awaited=IS_CONTROL)
    status, response = send_request(east, "POST", "/ev-new/_rollover", timeout=70)
    cluster.run_command("heal")
    is_unknown_refused = wait_until(lambda: send_request(east, "POST", "/ev-unknown/_rollover", timeout=70)[0] == 400, 60) is not None
    return status != (403 if IS_CONTROL else 503) or not is_unknown_refused, (
        f"the rollover on east got {status} {response.get('error', {}).get('reason')}; an unknown name got 400: {is_unknown_refused}")


run_scenario(check_rollovers, region_count=2)
