#!/usr/bin/env python3
# race: it depends on when each link is given up
# seconds: 200
"""A van has 600 KB to download, and two depots in `--peer`. The path to the first goes silent
after 60 KB of each link. The path to the second is sound, and takes 3 seconds for all of it.
Right: it finds that the second depot does far more, and moves there.
Larch: after each silence it reaches both, hangs up on the second, and takes another 60 KB from the first.
With CONTROL=1 the sound path comes first in `--peer`."""

import json
import random
import socket
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from checks.open_bugs import lib
from checks.open_bugs.lib import CONTROL, LARCH, NOT_SET_UP, Server, end, must, run


class Relay:
    """A path of 2 Mbit/s. After `limit` bytes it cuts each link, or lets it go silent."""

    def __init__(self, target: str, limit: int = 1 << 60, is_silent: bool = False) -> None:
        self.target, self.limit, self.is_silent = target, limit, is_silent
        self.carried: list[int] = []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        host, port = self.target.rsplit(":", 1)
        while True:
            near, far = self.listener.accept()[0], socket.create_connection((host, int(port)))
            self.carried.append(0)
            for ends in ((near, far), (far, near)):
                threading.Thread(target=self.carry, args=(*ends, len(self.carried) - 1), daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket, link: int) -> None:
        with suppress(OSError):
            while data := source.recv(8192):
                data = data[: max(0, self.limit - self.carried[link])]
                self.carried[link] += len(data)
                time.sleep(len(data) * 8 / 2e6)
                sink.sendall(data)
                if self.carried[link] >= self.limit and not self.is_silent:
                    break
        for side in (source, sink):
            with suppress(OSError):
                side.shutdown(socket.SHUT_RDWR)

    def __str__(self) -> str:
        return f"{sum(self.carried):,} bytes in {len(self.carried)} links"


def serve(replica: str, peer: str) -> str:
    line = [LARCH, "-C", replica, "--json", "serve", "--listen", "127.0.0.1:0", "--peer", peer]
    log = Path(f"{replica}.log")
    with log.open("w") as output:
        lib._servers.append(process := subprocess.Popen(line, stdout=output, stderr=output))
    while not (found := [it for it in log.read_text().split("\n")[:-1] if '"listening"' in it]):
        if process.poll() is not None:
            end(NOT_SET_UP, f"{replica} does not serve: {log.read_text()}")
        time.sleep(0.1)
    return str(json.loads(found[0])["address"])


def save(replica: str, records: int) -> None:
    chance = random.Random(1)
    rows = ({"key": f"lots/{it:06}", "value": f"{chance.getrandbits(256):x}"} for it in range(records))
    must(replica, "import", "-", "--format", "jsonl", stdin="".join(json.dumps(it) + "\n" for it in rows))


must("depot-1", "init", "--name", "depot-1")
must("depot-1", "put", "lots/first", "orchard")
first = Server("depot-1")
first.clone("depot-2", ("--role", "depot"))
second = serve("depot-2", first.address)
first.clone("van")
save("depot-1", 20_000)
must("depot-1", "commit")
while int(must("depot-2", "count")) <= 20_000:
    time.sleep(1)
bad, good = Relay(first.address, 60_000, is_silent=True), Relay(second)
serve("van", ",".join(it.address for it in ((good, bad) if CONTROL else (bad, good))))
is_current = run("van", "wait", "--current", "--timeout", "90").returncode == 0
seen = f"current: {is_current}; the stalling path carried {bad}, and the sound one {good}"
end(int(len(bad.carried) > 5), seen)
