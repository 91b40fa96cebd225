"""The schemas and the deterministic generators of the compared data."""
from __future__ import annotations

import itertools
import json
import math
import random
from collections.abc import Callable, Iterator
from typing import NamedTuple

from client import Json

START_MS, HOUR_MS, DAY_MS = 1_798_761_600_000, 3_600_000, 86_400_000
BULK_SIZE = 4000
LOG_BULK_COUNT, LOG_STEP_MS = 1000, 60
LOG_END_MS = START_MS + LOG_BULK_COUNT * BULK_SIZE * LOG_STEP_MS
LIVE_BULK_COUNT = 250
LIVE_END_MS = START_MS + LIVE_BULK_COUNT * BULK_SIZE * LOG_STEP_MS
STREAM_COUNT, GENERATION_COUNT, BULKS_PER_GENERATION = 12, 24, 3
PARCEL_BULK_COUNT, PARCEL_STEP_MS = 400, 100
ORDER_BULK_COUNT, ORDER_STEP_MS, PRODUCT_COUNT = 400, 150, 40_000
SECURITY_BULK_COUNT, SECURITY_STEP_MS, USER_COUNT = 600, 100, 30_000
METRIC_BULK_COUNT, METRIC_STEP_MS, POD_COUNT = 500, 120, 2500
PLAYBACK_BULK_COUNT, PLAYBACK_SPAN_MS, VIEWER_COUNT, TITLE_COUNT = 500, 3 * DAY_MS, 120_000, 9000
PLAYBACK_CDNS = ["aurora", "borealis", "cirrus", "delta", "origin"]
PLAYBACK_PLATFORMS = ["android", "ios", "web", "smart-tv", "roku", "console", "cast"]
PLAYBACK_EVENTS = ["heartbeat"] * 34 + ["start"] * 4 + ["end"] * 3 + ["seek"] * 3 + ["stall"] * 3 + ["pause", "pause", "error"]
CUSTOMER_COUNT, TAG_COUNT = 200_000, 300
SERVICES = "gateway booking tracking billing routing customs labels rating search audit notify export".split()
STATUSES = [200] * 80 + [304] * 9 + [404] * 5 + [302] * 3 + [400, 500, 503]
EVENT_TYPES = ["position"] * 10 + ["scanned"] * 4 + ["loaded", "unloaded", "departed", "arrived", "delayed", "delivered"]
ORDER_STATES = ["delivered"] * 12 + ["shipped"] * 4 + ["paid", "paid", "returned", "cancelled"]
ACTIONS = ["allow"] * 11 + ["login"] * 3 + ["logout", "deny", "deny", "exec", "read", "escalate"]
PORTS = [443] * 10 + [80] * 4 + [53, 53, 22, 3389, 445, 8080]
VOCABULARY = ["".join(letters) for letters in random.Random(1).sample(list(itertools.product("abcdefghiklmnoprstuw", repeat=4)), 8000)]
VOCABULARY_WEIGHTS = list(itertools.accumulate((rank + 2) ** -1.1 for rank in range(len(VOCABULARY))))
CITIES = [(38 + index * 37 % 200 / 10, -8 + index * 91 % 330 / 10) for index in range(60)]


class DataSet(NamedTuple):
    # The name of a type, or the whole mapping of the field.
    field_types: dict[str, Json]
    sort_field: str
    stream_names: list[str]
    generation_count: int
    bulks_per_generation: int
    # Arguments: the indexes of the stream, the generation and the bulk.
    generate_bulk: Callable[[int, int, int], Iterator[str]]
    # Its matches are deleted after the load.
    deletion_query: Json = None


def format_path(rank: int) -> str:
    return f"/{SERVICES[rank % 12]}/v{rank % 3 + 1}/{VOCABULARY[rank // 12 % 997]}/{rank * 7919 % 1_000_003}"


def format_shipment(stream: int, serial: int) -> str:
    return "FF%02d%08d" % (stream, serial * 48_271 % 99_999_989)


def format_customer(serial: int) -> str:
    return f"{VOCABULARY[serial % 500]}-{serial * 7919 % 1_000_003:07}"


def generate_logs(_stream: int, _generation: int, bulk_index: int) -> Iterator[str]:
    """Timestamps are unique and slightly out of order. A session lasts about an hour; hosts and paths are skewed."""
    generator = random.Random(bulk_index)
    draw = generator.random
    for serial in range(bulk_index * BULK_SIZE, (bulk_index + 1) * BULK_SIZE):
        session = serial // 6 + int(10_000 * draw() ** 3)
        address = session % 150_001 * 2_654_435_761 % 2**24
        yield ('{"@timestamp":%d,"service":"%s","host":"node-%04d","path":"%s","session":"%012x","client_ip":"10.%d.%d.%d",'
               '"status":%d,"bytes":%d,"duration":%.3f,"message":"%s"}') % (
            START_MS + (serial ^ 5) * LOG_STEP_MS + int(LOG_STEP_MS * draw()), SERVICES[int(12 * draw() ** 1.5)],
            int(1500 * draw() ** 1.5) * 7 % 1500, format_path(int(120_000 * draw() ** 3)), session * 0x9E3779B97F4B % 2**48,
            address >> 16, address >> 8 & 255, address & 255, STATUSES[int(100 * draw())], int(math.exp(5 + 9 * draw())),
            math.exp(8 * draw() ** 1.5), " ".join(generator.choices(VOCABULARY, cum_weights=VOCABULARY_WEIGHTS, k=6 + int(8 * draw()))))


def generate_fleet(stream: int, generation: int, bulk_index: int) -> Iterator[str]:
    """A generation is one hour. Timestamps are unique across the streams."""
    draw = random.Random(f"{stream} {generation} {bulk_index}").random
    step_ms = HOUR_MS // (BULKS_PER_GENERATION * BULK_SIZE)
    for serial in range(bulk_index * BULK_SIZE, (bulk_index + 1) * BULK_SIZE):
        shipment = generation * 300 + int(6000 * draw())
        yield ('{"@timestamp":%d,"shipment_id":"%s","event_type":"%s","depot":"depot-%03d","carrier":"carrier-%02d",'
               '"vehicle_id":"V%02d-%03d","delay_minutes":%d,"temperature":%.1f,"odometer_km":%.2f}') % (
            START_MS + generation * HOUR_MS + serial * step_ms + STREAM_COUNT * int(step_ms // STREAM_COUNT * draw()) + stream,
            format_shipment(stream, shipment), EVENT_TYPES[int(20 * draw())], (stream * 9 + int(40 * draw() ** 2)) % 120,
            shipment * shipment % 37, stream, shipment % 400, int(240 * draw() ** 4), 2 + 3 * (draw() + draw()) + 20 * draw() ** 200,
            shipment % 400 * 900 + generation * 60 + serial / 200)


def generate_parcels(_stream: int, _generation: int, bulk_index: int) -> Iterator[str]:
    """Has geo points around cities, arrays (tags, item_prices) and missing values (rating, courier)."""
    generator = random.Random(f"parcels {bulk_index}")
    draw = generator.random
    for serial in range(bulk_index * BULK_SIZE, (bulk_index + 1) * BULK_SIZE):
        city = int(len(CITIES) * draw() ** 2)
        latitude, longitude = CITIES[city]
        document = {
            "@timestamp": START_MS + serial * PARCEL_STEP_MS + int(PARCEL_STEP_MS * draw()),
            "customer": format_customer(int(CUSTOMER_COUNT * draw() ** 2)), "city": f"city-{city:02}", "batch": int(50 * draw()),
            "location": {"lat": round(generator.gauss(latitude, 0.4), 4), "lon": round(generator.gauss(longitude, 0.6), 4)},
            "tags": sorted({f"tag-{int(TAG_COUNT * draw() ** 3):03}" for _ in range(int(4 * draw()))}),
            "item_prices": [int(math.exp(3 + 7 * draw())) for _ in range(1 + int(3 * draw() ** 2))],
            "weight_kg": round(math.exp(4 * draw()) / 2, 2)}
        if draw() < 0.3:
            document["rating"] = 1 + int(5 * draw() ** 0.5)
        if draw() < 0.8:
            document["courier"] = f"courier-{city * 50 + int(50 * draw()):04}"
        yield json.dumps(document, separators=(",", ":"))


def draw_words(generator: random.Random, count: int) -> str:
    return " ".join(generator.choices(VOCABULARY, cum_weights=VOCABULARY_WEIGHTS, k=count))


def format_product(rank: int) -> str:
    return f"SKU-{rank * 7919 % 999_983:06}"


def format_email(serial: int) -> str:
    return f"{VOCABULARY[serial % 2003]}.{VOCABULARY[serial // 2003 + 50]}{serial % 97}@{VOCABULARY[serial % 23]}.example"


def generate_orders(_stream: int, _generation: int, bulk_index: int) -> Iterator[str]:
    """Has objects, arrays of products, a second date, two texts, and a coupon and a review in few documents."""
    generator = random.Random(f"orders {bulk_index}")
    draw = generator.random
    for serial in range(bulk_index * BULK_SIZE, (bulk_index + 1) * BULK_SIZE):
        timestamp, buyer = START_MS + serial * ORDER_STEP_MS + int(ORDER_STEP_MS * draw()), int(300_000 * draw() ** 1.5)
        products = sorted({int(PRODUCT_COUNT * draw() ** 3) for _ in range(1 + int(4 * draw() ** 2))})
        latitude, longitude = CITIES[buyer % 60]
        document = {
            "@timestamp": timestamp, "order_id": f"{serial * 0x9E3779B97F4A7C15 % 2**56:014x}", "state": ORDER_STATES[int(20 * draw())],
            "buyer": {"email": format_email(buyer), "country": f"C{int(40 * (buyer % 101 / 101) ** 2):02}", "age": 18 + buyer % 61},
            "sku": list(map(format_product, products)), "category": sorted({f"category-{rank % 90:02}" for rank in products}),
            "quantity": [1 + int(5 * draw() ** 4) for _ in products], "total": round(math.exp(1 + 6 * draw()), 2),
            "discount": round(0.5 * draw() ** 3, 3), "is_gift": draw() < 0.07, "title": draw_words(generator, 2 + int(4 * draw())),
            "promised": timestamp + int(DAY_MS * (1 + 400 * draw() ** 6)),
            "destination": {"lat": round(generator.gauss(latitude, 0.3), 4), "lon": round(generator.gauss(longitude, 0.5), 4)}}
        if draw() < 0.02:
            document["coupon"] = f"SAVE{int(500 * draw() ** 2)}"
        if draw() < 0.15:
            document.update(review=draw_words(generator, 5 + int(50 * draw() ** 2)), stars=1 + int(5 * draw() ** 0.6))
        yield json.dumps(document, separators=(",", ":"))


def format_address(serial: int) -> str:
    return ".".join(map(str, (2**24 + serial * 2_654_435_761 % (200 * 2**24)).to_bytes(4, "big")))


def format_user(serial: int) -> str:
    return f"{VOCABULARY[serial % 3001]}{VOCABULARY[serial // 3001 + 20]}"


def generate_security(_stream: int, _generation: int, bulk_index: int) -> Iterator[str]:
    """Network, authentication and process events, of which each kind has fields that the others lack."""
    generator = random.Random(f"security {bulk_index}")
    draw = generator.random
    for serial in range(bulk_index * BULK_SIZE, (bulk_index + 1) * BULK_SIZE):
        action = ACTIONS[int(20 * draw())]
        document = {
            "@timestamp": START_MS + serial * SECURITY_STEP_MS + int(SECURITY_STEP_MS * draw()), "action": action,
            "outcome": "failure" if draw() < 0.06 else "success", "host": f"srv-{int(4000 * draw() ** 2):04}.zone{serial % 3}",
            "severity": int(10 * draw() ** 4), "risk": round(100 * draw() ** 5, 1), "labels": {"team": f"team-{int(25 * draw())}", "tier": str(serial % 4)},
            "source": {"ip": format_address(int(400_000 * draw() ** 3)), "port": 1024 + int(64_000 * draw())}}
        if action in ("allow", "deny"):
            document.update(bytes=int(math.exp(4 + 14 * draw())), nanos=int(math.exp(10 + 12 * draw())),
                            target={"ip": format_address(10**6 + int(9000 * draw() ** 2)), "port": PORTS[int(20 * draw())] if draw() < 0.95 else int(65_536 * draw())},
                            url=f"https://{VOCABULARY[int(700 * draw() ** 3)]}.example/{VOCABULARY[int(300 * draw() ** 2)]}/{int(40 * draw() ** 3)}")
        else:
            document.update(user=format_user(int(USER_COUNT * draw() ** 2)), command=draw_words(generator, 3 + int(9 * draw())))
        if draw() < 0.004:
            document["rules"] = sorted({f"T{1000 + int(200 * draw() ** 2)}" for _ in range(3)})
        yield json.dumps(document, separators=(",", ":"))


def format_pod(serial: int) -> str:
    return f"{SERVICES[serial % 12]}-{serial * 7919 % 65_521:04x}"


def generate_metrics(_stream: int, _generation: int, bulk_index: int) -> Iterator[str]:
    """Pods report in turn. Has counters that rise, noisy gauges, an array of samples, and rare events with a text."""
    generator = random.Random(f"metrics {bulk_index}")
    draw = generator.random
    for serial in range(bulk_index * BULK_SIZE, (bulk_index + 1) * BULK_SIZE):
        pod, turn = serial % POD_COUNT, serial // POD_COUNT
        document = {
            "@timestamp": START_MS + serial * METRIC_STEP_MS + int(METRIC_STEP_MS * draw()), "pod": format_pod(pod), "node": f"n{pod * 31 % 180:03}",
            "namespace": SERVICES[pod % 12], "region": ["eu", "us", "ap"][pod % 7 % 3], "version": f"1.{(turn + pod) // 200}.{pod % 3}",
            "cpu": min(1.0, (pod % 50 / 100 + 0.05) * math.exp(generator.gauss(0, 0.3))), "memory": 2**26 * (1 + pod % 40) + int(2**24 * draw()),
            "requests": turn * (10 + pod % 90) + int(9 * draw()), "load": round(8 * draw() ** 2, 2), "is_ready": draw() < 0.98,
            "latencies": [round(math.exp(5 * draw()), 1) for _ in range(int(5 * draw()))], "flags": sorted({f"f{int(12 * draw() ** 2)}" for _ in range(2)})}
        if draw() < 0.05:
            document.update(event=draw_words(generator, 4 + int(12 * draw())), restarts=int(30 * draw() ** 3), trace=f"{generator.getrandbits(64):016x}")
        yield json.dumps(document, separators=(",", ":"))


def format_viewer(serial: int) -> str:
    return f"u{serial * 2_654_435_761 % 2**32:010}"


def format_title(rank: int) -> str:
    return f"tt{rank * 7919 % 9_999_991:07}"


def format_playback_session(serial: int) -> str:
    return f"{serial * 0x9E3779B97F4A7C15 % 2**64:016x}"


def generate_playback(_stream: int, _generation: int, bulk_index: int) -> Iterator[str]:
    """The events of a session share its viewer, device, title and CDN. Only some kinds of event have a startup time, a stall or an error."""
    generator = random.Random(f"playback {bulk_index}")
    draw, step_ms = generator.random, PLAYBACK_SPAN_MS // (PLAYBACK_BULK_COUNT * BULK_SIZE)
    for serial in range(bulk_index * BULK_SIZE, (bulk_index + 1) * BULK_SIZE):
        session = serial // 12 + int(2000 * draw() ** 2)
        draw_fixed = random.Random(session).random
        viewer, title, cdn = int(VIEWER_COUNT * draw_fixed() ** 2), int(TITLE_COUNT * draw_fixed() ** 4), PLAYBACK_CDNS[int(5 * draw_fixed() ** 2)]
        event, (latitude, longitude) = PLAYBACK_EVENTS[int(len(PLAYBACK_EVENTS) * draw())], CITIES[viewer % 60]
        document = {
            "@timestamp": START_MS + serial * step_ms + int(step_ms * draw()), "event": event, "session": format_playback_session(session),
            "viewer": format_viewer(viewer), "client_ip": format_address(viewer), "asn": 1000 + int(2500 * (viewer % 997 / 997) ** 3) * 13,
            "country": f"N{int(45 * (viewer % 211 / 211) ** 2):02}", "is_live": title % 25 == 3,
            "location": {"lat": round(latitude + viewer % 89 / 97 + 0.00003, 5), "lon": round(longitude + viewer % 83 / 61 + 0.00003, 5)},
            "device": {"platform": PLAYBACK_PLATFORMS[int(7 * draw_fixed() ** 1.5)], "app_version": f"{9 - int(3 * draw_fixed() ** 3)}.{viewer % 7}.{viewer % 3}"},
            "content": {"id": format_title(title), "name": draw_words(random.Random(f"title {title}"), 1 + title % 4),
                        "genres": sorted({f"genre-{title % 18:02}", f"genre-{title * title % 7:02}"})},
            "cdn": {"name": cdn, "edge": f"{cdn}-pop{viewer % 40:02}-{int(12 * draw_fixed()):02}"},
            "experiments": [f"test{number:02}-{'abc'[viewer // 12 % 3]}" for number in range(12) if (viewer + number) % 5 == 0],
            "position_s": int(5400 * draw() ** 1.6), "watched_ms": 1 + int(30_000 * draw() ** 0.3),
            "bitrate_kbps": (400, 800, 1600, 3000, 5800, 8000, 15_000)[int(7 * draw() ** 0.7)], "throughput_mbps": round(math.exp(5 * draw()), 2)}
        if event == "start":
            document["startup_ms"] = int(generator.lognormvariate(7, 0.6))
        elif event == "stall":
            document["stall_ms"] = int(generator.lognormvariate(7, 1))
        elif event == "error":
            document["error"] = {"code": f"E{1000 + int(60 * draw() ** 3) * 7}", "message": draw_words(generator, 4 + int(10 * draw()))}
        yield json.dumps(document, separators=(",", ":"))


LOG_FIELD_TYPES = {"@timestamp": "date", "service": "keyword", "host": "keyword", "path": "keyword", "session": "keyword",
                   "client_ip": "ip", "status": "integer", "bytes": "long", "duration": "double", "message": "text"}
DATA_SETS = {
    "logs": DataSet(LOG_FIELD_TYPES, "session", ["logs"], 1, LOG_BULK_COUNT, generate_logs),
    # Its searches are timed while writer.py adds the following events.
    "live": DataSet(LOG_FIELD_TYPES, "session", ["live"], 1, LIVE_BULK_COUNT, generate_logs),
    "fleet": DataSet({"@timestamp": "date", "shipment_id": "keyword", "event_type": "keyword", "depot": "keyword", "carrier": "keyword",
                      "vehicle_id": "keyword", "delay_minutes": "integer", "temperature": "double", "odometer_km": "double"},
                     "shipment_id", [f"fleet-{stream:02}" for stream in range(STREAM_COUNT)], GENERATION_COUNT, BULKS_PER_GENERATION,
                     generate_fleet),
    "parcels": DataSet({"@timestamp": "date", "customer": "keyword", "city": "keyword", "batch": "integer", "location": "geo_point",
                        "tags": "keyword", "item_prices": "long", "weight_kg": "double", "rating": "integer", "courier": "keyword"},
                       "customer", ["parcels"], 1, PARCEL_BULK_COUNT, generate_parcels, {"term": {"batch": 7}}),
    "orders": DataSet({"@timestamp": "date", "order_id": "keyword", "state": "keyword", "buyer.email": "keyword", "buyer.country": "keyword",
                       "buyer.age": "byte", "sku": "keyword", "category": "keyword", "quantity": "short", "discount": "float",
                       "total": {"type": "scaled_float", "scaling_factor": 100}, "is_gift": "boolean", "title": "text", "promised": "date",
                       "destination": "geo_point", "coupon": "keyword", "review": "text", "stars": "byte"},
                      "buyer.email", ["orders"], 1, ORDER_BULK_COUNT, generate_orders),
    "playback": DataSet({"@timestamp": "date", "event": "keyword", "session": "keyword", "viewer": "keyword", "client_ip": "ip", "asn": "integer",
                         "country": "keyword", "is_live": "boolean", "location": "geo_point", "device.platform": "keyword",
                         "device.app_version": "keyword", "content.id": "keyword", "content.name": "text", "content.genres": "keyword",
                         "cdn.name": "keyword", "cdn.edge": "keyword", "experiments": "keyword", "position_s": "integer", "watched_ms": "long",
                         "bitrate_kbps": "integer", "throughput_mbps": "float", "startup_ms": "integer", "stall_ms": "integer",
                         "error.code": "keyword", "error.message": "text"}, "viewer", ["playback"], 1, PLAYBACK_BULK_COUNT, generate_playback),
    "security": DataSet({"@timestamp": "date", "action": "keyword", "outcome": "keyword", "host": "keyword", "severity": "byte", "risk": "float",
                         "labels.team": "keyword", "labels.tier": "keyword", "source.ip": "ip", "source.port": "integer", "bytes": "long",
                         "nanos": "long", "target.ip": "ip", "target.port": "integer", "url": "keyword", "user": "keyword", "command": "text",
                         "rules": "keyword"}, "host", ["security"], 1, SECURITY_BULK_COUNT, generate_security),
    "metrics": DataSet({"@timestamp": "date", "pod": "keyword", "node": "keyword", "namespace": "keyword", "region": "keyword", "version": "keyword",
                        "cpu": "double", "memory": "long", "requests": "long", "load": "half_float", "is_ready": "boolean", "latencies": "float",
                        "flags": "keyword", "event": "text", "restarts": "short", "trace": "keyword"},
                       "pod", ["metrics"], 1, METRIC_BULK_COUNT, generate_metrics),
}
