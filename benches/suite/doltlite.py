"""A real push between two DoltLite databases, through its own HTTP server."""

import ctypes
import socket
import socketserver
import threading
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from itertools import islice
from pathlib import Path

from .editions import Editions, parse
from .programs import require
from .replica import DOLTLITE

ROWS_AT_ONCE = 10_000
OnRow = ctypes.CFUNCTYPE(
    ctypes.c_int, ctypes.c_void_p, ctypes.c_int, ctypes.POINTER(ctypes.c_char_p), ctypes.c_void_p
)


class Database:
    def __init__(self, library: ctypes.CDLL, path: Path) -> None:
        self.library, self.handle = library, ctypes.c_void_p()
        require(library.sqlite3_open(bytes(path), ctypes.byref(self.handle)) == 0, f"{path} opens")

    def execute(self, sql: str) -> list[bytes]:
        """Returns the first column."""
        column, error = [], ctypes.c_char_p()

        def note(_context: int, _count: int, values: list[bytes], _names: int) -> int:
            column.append(values[0])
            return 0

        code = self.library.sqlite3_exec(self.handle, sql.encode(), OnRow(note), None, ctypes.byref(error))
        require(code == 0, f"DoltLite runs {sql[:60]}, but: {error.value!r}")
        return column

    def commit(self, edits: Mapping[bytes, bytes | None]) -> None:
        statements = (
            f"delete from t where k = x'{key.hex()}'"
            if value is None
            else f"replace into t values (x'{key.hex()}', x'{value.hex()}')"
            for key, value in edits.items()
        )
        self.execute("begin")
        while some := list(islice(statements, ROWS_AT_ONCE)):
            self.execute(";".join(some))
        self.execute("commit; select dolt_commit('-Am', 'work')")


@contextmanager
def recording_relay(port: int, record: list[bytes]) -> Iterator[int]:
    """Yields its own port. Unlike `meter`, it takes many connections, and keeps their bytes."""

    def pump(source: socket.socket, target: socket.socket) -> None:
        while data := source.recv(1 << 16):
            record.append(data)
            target.sendall(data)

    class Relay(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection(("127.0.0.1", port)) as far:
                threading.Thread(target=pump, args=(self.request, far), daemon=True).start()
                pump(far, self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as relay:
        relay.daemon_threads = True
        threading.Thread(target=relay.serve_forever).start()
        try:
            yield relay.server_address[1]
        finally:
            relay.shutdown()


def traffic_of_push(editions: Editions, scratch: Path) -> bytes:
    """Both ways, for the change's commits, to a server that has the base."""
    library, served, record = ctypes.CDLL(str(DOLTLITE)), scratch / "served", list[bytes]()
    library.doltliteServeAsync.restype = ctypes.c_void_p
    served.mkdir()
    sender = Database(library, scratch / "sender.db")
    sender.execute("create table t (k blob primary key, v blob) without rowid")
    sender.commit(editions.old)
    sender.execute(
        f"select dolt_remote('add', 'file', 'file://{served}/t.db'); select dolt_push('file', 'main')"
    )
    for rows in editions.commits:
        sender.commit(parse(rows))
    server = ctypes.c_void_p(library.doltliteServeAsync(bytes(served), 0, b"127.0.0.1"))
    require(server.value is not None, "DoltLite's server starts")
    with recording_relay(library.doltliteServerPort(server), record) as port:
        sender.execute(f"select dolt_remote('add', 'http', 'http://127.0.0.1:{port}/t.db')")
        sender.execute("select dolt_push('http', 'main')")
    library.doltliteServerStop(server)
    receiver = Database(library, scratch / "receiver.db")
    receiver.execute(f"select dolt_clone('file://{served}/t.db')")
    expected = [(key + value).hex().upper().encode() for key, value in editions.new.items()]
    require(receiver.execute("select hex(k) || hex(v) from t order by k") == expected, "the push arrived")
    return b"".join(record)
