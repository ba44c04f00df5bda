"""A relay on loopback that counts the bytes of one connection, TLS included."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass


@dataclass
class Traffic:
    up: int
    down: int
    seconds: float

    @property
    def total(self) -> int:
        return self.up + self.down


async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay: float) -> int:
    loop, count = asyncio.get_running_loop(), 0
    while data := await reader.read(1 << 16):
        count += len(data)
        loop.call_later(delay, writer.write, data)
    await asyncio.sleep(delay)
    writer.write_eof()
    return count


def metered(address: str, client: Callable[[str], object], round_trip: float = 0) -> Traffic:
    """Runs `client`, which is to dial the address that it is given once, in place of `address`."""

    async def relay() -> Traffic:
        counts: asyncio.Future[tuple[int, int]] = asyncio.Future()

        async def forward(near_in: asyncio.StreamReader, near_out: asyncio.StreamWriter) -> None:
            far_in, far_out = await asyncio.open_connection(*address.rsplit(":", 1))
            both = pump(near_in, far_out, round_trip / 2), pump(far_in, near_out, round_trip / 2)
            counts.set_result(await asyncio.gather(*both))
            near_out.close()
            far_out.close()

        async with await asyncio.start_server(forward, "127.0.0.1", 0) as server:
            start = time.perf_counter()
            await asyncio.to_thread(client, f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
            seconds = time.perf_counter() - start
            return Traffic(*await asyncio.wait_for(counts, 30), seconds)

    return asyncio.run(relay())
