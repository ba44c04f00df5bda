"""A TCP proxy that shapes, counts, cuts and silences the links between replicas."""

import asyncio
import threading
import time
from collections.abc import Callable
from contextlib import suppress

CHUNK = 4096
CHUNKS_IN_FLIGHT = 32


class Link:
    """A port that leads to `target`.

    `downloaded` counts the bytes towards the dialler, which wait once it reaches `hold_at`.
    `cut_every` counts those of one connection.
    """

    def __init__(
        self, ends: tuple[str, str], target: Callable[[], int | None], rate: float, delay: float
    ) -> None:
        self.ends = ends
        self._shape = (rate, delay)
        self.mend()
        self.address = ""
        self.bytes = 0
        self.downloaded = 0
        self.hold_at: int | None = None
        self.open = 0
        self._target = target

    def mend(self) -> None:
        self.rate, self.delay = self._shape
        self.cut = False
        self.silent = False
        self.silent_to_dialler: bool | None = None
        """Silences one direction: that towards the dialler, or the other."""
        self.cut_every: int | None = None

    async def connect(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        port = self._target()
        writers = [writer]
        tasks: list[asyncio.Task[None]] = []
        self.open += 1
        try:
            if port is not None and not self.cut:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
                writers.append(far_writer)
                both = asyncio.gather(
                    self._carry(reader, far_writer, False, tasks),
                    self._carry(far_reader, writer, True, tasks),
                )
                try:
                    while not both.done() and not self.cut:
                        await asyncio.wait([both], timeout=0.1)
                finally:
                    both.cancel()
                    await both
        except (OSError, asyncio.CancelledError):
            pass
        finally:
            self.open -= 1
            for task in tasks:
                task.cancel()
            for each in writers:
                each.close()

    async def _carry(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        to_dialler: bool,
        tasks: list[asyncio.Task[None]],
    ) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(CHUNKS_IN_FLIGHT)
        tasks.extend([asyncio.create_task(self._take(reader, queue)), asyncio.current_task()])  # type: ignore[list-item]
        allowance = self.cut_every if to_dialler else None
        free_at = 0.0
        while True:
            taken_at, chunk = await queue.get()
            if not chunk:
                writer.write_eof()
                return
            free_at = max(free_at, taken_at + self.delay) + len(chunk) / self.rate
            await asyncio.sleep(free_at - time.monotonic())
            while self._is_silent(to_dialler) or (to_dialler and self._is_held() and not writer.is_closing()):
                await asyncio.sleep(0.05)
            chunk = chunk[:allowance]
            self.bytes += len(chunk)
            if to_dialler and not writer.is_closing():
                self.downloaded += len(chunk)
            writer.write(chunk)
            await writer.drain()
            if allowance is not None and (allowance := allowance - len(chunk)) == 0:
                raise ConnectionAbortedError

    def _is_silent(self, to_dialler: bool) -> bool:
        return self.silent or self.silent_to_dialler == to_dialler

    def _is_held(self) -> bool:
        return self.hold_at is not None and self.downloaded >= self.hold_at

    @staticmethod
    async def _take(reader: asyncio.StreamReader, queue: asyncio.Queue[tuple[float, bytes]]) -> None:
        with suppress(OSError):
            while chunk := await reader.read(CHUNK):
                await queue.put((time.monotonic(), chunk))
        await queue.put((0.0, b""))


class Network:
    """All the links of one run, on one thread."""

    def __init__(self) -> None:
        self.links: list[Link] = []
        self._servers: list[asyncio.Server] = []
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def add(self, link: Link) -> Link:
        starting = asyncio.start_server(link.connect, "127.0.0.1", 0)
        server = asyncio.run_coroutine_threadsafe(starting, self._loop).result()
        link.address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        self._servers.append(server)
        self.links.append(link)
        return link

    def heal(self) -> None:
        for link in self.links:
            link.cut = link.silent = False

    def close(self) -> None:
        for link in self.links:
            link.cut = True
        for server in self._servers:
            self._loop.call_soon_threadsafe(server.close)
