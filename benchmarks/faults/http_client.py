"""A minimal asynchronous HTTP client with keep-alive, and the helpers that every module needs."""
from __future__ import annotations

import asyncio
import collections
import json
import sys
import time
from collections.abc import Awaitable, Callable
from typing import Any

Json = dict[str, Any]
get_time = time.monotonic
idle_connections = collections.defaultdict(list)


def log_message(*values: object) -> None:
    print(time.strftime("%H:%M:%S"), *[str(value)[:700] for value in values], file=sys.stderr, flush=True)


async def send_request(port: int, method: str, path: str, body: Any = None, timeout: float = 35) -> tuple[int, Json]:
    """Returns (status, parsed body). Status 0 is a timeout or a reset, and -1 a refused connection."""
    data = b"" if body is None else (body if isinstance(body, str) else json.dumps(body)).encode()
    writer = None
    try:
        async with asyncio.timeout(timeout):
            while idle_connections[port] and writer is None:
                reader, writer = idle_connections[port].pop()
                if reader.at_eof() or writer.is_closing():
                    writer.close()
                    writer = None
            if writer is None:
                reader, writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\nContent-Type: application/json\r\n"
                         f"Content-Length: {len(data)}\r\n\r\n".encode() + data)
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            if b"content-length:" in head:
                content = await reader.readexactly(int(head.split(b"content-length:")[1].split(b"\r")[0]))
            else:
                content = b""
                while length := int(await reader.readline(), 16):
                    content += (await reader.readexactly(length + 2))[:-2]
                await reader.readline()
        if b"connection: close" not in head and len(idle_connections[port]) < 16:
            idle_connections[port].append((reader, writer))
            writer = None
        return int(head[9:12]), json.loads(content) if content[:1] in (b"{", b"[") else {"text": content.decode()}
    except ConnectionRefusedError:
        return -1, {}
    except (OSError, EOFError, ValueError):
        return 0, {}
    finally:
        if writer:
            writer.close()


async def call_api(port: int, method: str, path: str, body: Any = None) -> Json:
    status, response = await send_request(port, method, path, body, 90)
    if not 200 <= status < 300:
        raise RuntimeError(f"{method} {path} on port {port}: status {status}: {json.dumps(response)[:300]}")
    return response


async def wait_until(predicate: Callable[[], Awaitable[Any]], timeout: float, description: str | None = None) -> bool:
    """Returns whether the coroutine function predicate held within timeout. Raises instead if description is given."""
    deadline = get_time() + timeout
    while not await predicate():
        if get_time() > deadline:
            if description:
                raise RuntimeError(f"timeout after {timeout} s: {description}")
            return False
        await asyncio.sleep(0.25)
    return True


def describe_error(status: int, response: Json) -> str:
    error = response.get("error")
    reason = f"{error.get('type')}: {error.get('reason')}" if isinstance(error, dict) else ""
    return f"{status} " + "".join("#" if character.isdigit() else character for character in reason[:170]).replace("##", "#").replace("##", "#")
