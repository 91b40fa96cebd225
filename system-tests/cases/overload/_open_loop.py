"""The load generator of sustained_overload.py. One unit of load is a bulk to the leader and SEARCHES_PER_BULK searches of the followers."""
import asyncio
import collections
import json
import random
import re
import time

BULK_SIZE = 1000
SEARCHES_PER_BULK = 4
SHIPMENT_COUNT = 100_000
BODY_TEMPLATE_COUNT = 200
REQUEST_TIMEOUT_SECONDS = 120
MAX_PENDING_UNITS = 3000
MAX_IDLE_CONNECTIONS = 200

# acknowledged_sum adds up the field "serial" of the acknowledged items. Status 0 and 5xx count in indeterminate_count.
BulkResult = collections.namedtuple("BulkResult", "number start end statuses acknowledged_sum indeterminate_count")
SearchResult = collections.namedtuple("SearchResult", "start end status")


def build_body_template(generator, streams):
    """Returns a bulk whose streams have a Zipf distribution, split where the timestamp and the bulk number belong."""
    targets = generator.choices(streams, [1 / rank for rank in range(1, len(streams) + 1)], k=BULK_SIZE)
    return "".join('{"create":{"_index":"%s"}}\n{\0,"serial":%d,"note":"s%d %s"}\n' % (
        stream, serial, generator.randrange(SHIPMENT_COUNT), " ".join(f"word{int(generator.paretovariate(0.4))}" for _ in range(24)))
        for serial, stream in enumerate(targets)).encode().split(b"\0")


class LoadGenerator:
    """Records every request and retries none. Latency counts from the intended send time."""

    def __init__(self, streams, write_ports, search_ports):
        self.streams, self.write_ports, self.search_ports, self.generator = streams, write_ports, search_ports, random.Random(1)
        self.templates = [build_body_template(self.generator, streams) for _ in range(BODY_TEMPLATE_COUNT)]
        self.bulks, self.searches, self.bulk_count, self.unsent_count, self.max_send_delay = [], [], 0, 0, 0
        self.error_reasons, self.idle_connections = collections.Counter(), collections.defaultdict(list)

    async def exchange_messages(self, port, method, path, body):
        idle = self.idle_connections[port]
        while idle and idle[-1][0].at_eof():
            idle.pop()[1].close()
        reader, writer = idle.pop() if idle else await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
        try:
            writer.write(f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\n"
                         f"Content-Length: {len(body)}\r\n\r\n".encode() + body)
            head = await reader.readuntil(b"\r\n\r\n")
            length = re.search(rb"(?i)content-length: (\d+)", head)
            chunks = [await reader.readexactly(int(length[1]))] if length else []
            while not length and (not chunks or chunks[-1]):
                chunks.append((await reader.readexactly(int(await reader.readline(), 16) + 2))[:-2])
        except BaseException:
            writer.transport.abort()
            raise
        if len(idle) < MAX_IDLE_CONNECTIONS and not writer.transport.get_write_buffer_size():
            idle.append((reader, writer))
        else:
            writer.close()
        return int(head[9:12]), b"".join(chunks)

    async def send_request(self, port, method, path, body=b""):
        """Returns (status, body). Status 0 is a timeout or a connection failure."""
        try:
            status, response = await asyncio.wait_for(self.exchange_messages(port, method, path, body), REQUEST_TIMEOUT_SECONDS)
        except (OSError, EOFError, ValueError, asyncio.TimeoutError) as error:
            self.error_reasons[type(error).__name__] += 1
            return 0, b""
        if (status != 200 or b'"errors":true' in response[:100]) and (reason := re.search(rb'"reason":"([^"]{0,200})', response)):
            self.error_reasons[re.sub(r"\d+", "N", reason[1].decode())] += 1
        return status, response

    async def send_bulk(self, start):
        number, self.bulk_count = self.bulk_count, self.bulk_count + 1
        body = (b'"@timestamp":%d,"bulk":%d' % (time.time() * 1000, number)).join(self.generator.choice(self.templates))
        status, response = await self.send_request(self.write_ports[number % len(self.write_ports)], "POST", "/_bulk", body)
        if status == 200 and response.count(b'"status":201') < BULK_SIZE:
            items = [int(code) for code in re.findall(rb'"status":(\d+)', response)]
        else:
            items = [201 if status == 200 else status] * BULK_SIZE
        if len(items) != BULK_SIZE:
            raise RuntimeError(f"bulk {number} has {len(items)} item statuses, expected {BULK_SIZE}")
        statuses = collections.Counter(items)
        self.bulks.append(BulkResult(number, start, time.monotonic(), statuses,
                                     sum(serial for serial, code in enumerate(items) if code == 201),
                                     sum(count for code, count in statuses.items() if code == 0 or code >= 500)))

    async def send_search(self, start):
        body = {"size": 20, "sort": [{"@timestamp": "desc"}], "query": {"match": {"note": f"s{self.generator.randrange(SHIPMENT_COUNT)}"}}}
        status, _ = await self.send_request(self.generator.choice(self.search_ports), "POST",
                                            f"/{self.generator.choice(self.streams)}/_search", json.dumps(body).encode())
        self.searches.append(SearchResult(start, time.monotonic(), status))

    async def send_unit(self, start):
        await asyncio.gather(self.send_bulk(start), *(self.send_search(start) for _ in range(SEARCHES_PER_BULK)))

    async def run_closed_loop(self, client_count, seconds):
        deadline = time.monotonic() + seconds

        async def run_client():
            while time.monotonic() < deadline:
                await self.send_unit(time.monotonic())

        await asyncio.gather(*(run_client() for _ in range(client_count)))

    async def run_open_loop(self, events_per_second, seconds):
        """Sends at fixed times. A unit that would exceed MAX_PENDING_UNITS counts in unsent_count."""
        start, interval, pending, tasks = time.monotonic(), BULK_SIZE / events_per_second, set(), []
        for index in range(int(seconds / interval)):
            send_time = start + index * interval
            if send_time > time.monotonic():
                await asyncio.sleep(send_time - time.monotonic())
            self.max_send_delay = max(self.max_send_delay, time.monotonic() - send_time)
            if len(pending) >= MAX_PENDING_UNITS:
                self.unsent_count += 1
                continue
            tasks.append(asyncio.ensure_future(self.send_unit(send_time)))
            pending.add(tasks[-1])
            tasks[-1].add_done_callback(pending.discard)
        await asyncio.gather(*tasks)

    def summarize_interval(self, start, end):
        """Summarizes the requests that ended between two monotonic times."""
        bulks, searches = ([result for result in results if start <= result.end < end] for results in (self.bulks, self.searches))
        items = sum((bulk.statuses for bulk in bulks), collections.Counter())

        def get_percentiles(results):
            latencies = sorted(round((result.end - result.start) * 1000) for result in results)
            return [latencies[int(len(latencies) * share)] for share in (0.5, 0.99)] if latencies else None

        return {"events_per_second": round(items[201] / (end - start)), "items": dict(items),
                "stored_p50_p99_ms": get_percentiles(bulk for bulk in bulks if bulk.statuses[201]),
                "refused_p50_p99_ms": get_percentiles(bulk for bulk in bulks if bulk.statuses[429] == BULK_SIZE),
                "searches": dict(collections.Counter(search.status for search in searches)), "search_p50_p99_ms": get_percentiles(searches)}
