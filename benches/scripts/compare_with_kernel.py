"""Times the same downloads over the runner's shaped link and over the kernel's TCP behind `tc tbf`.

The kernel's path is two network namespaces, each with a TUN device under `tbf`. This script carries
their packets across, with the delay and the loss, so that it needs no `netem`. Run it as root:

    cargo build --release -p larch-fleet --example shaped_relay
    python3 benches/scripts/compare_with_kernel.py target/release/examples/shaped_relay
"""

import ctypes
import fcntl
import os
import queue
import random
import socket
import statistics
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from multiprocessing import Pool
from typing import NamedTuple

CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
REPEATS = 5


class Case(NamedTuple):
    size: int
    round_trip_ms: int
    loss_percent: float
    congestion: str


CASES = [
    Case(size, round_trip, loss, congestion)
    for congestion in ("cubic", "bbr")
    for size, loss in ((100_000, 0.0), (3_000_000, 0.0), (3_000_000, 1.0))
    for round_trip in (50, 600)
]


def background(work: Callable[[], None]) -> None:
    threading.Thread(target=work, daemon=True).start()


def enter_new_namespace(congestion: str) -> socket.socket:
    """Moves this thread into an empty network, and returns a socket in it."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot make a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    end = socket.socket()
    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion.encode())
    return end


def add_device(address: str) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"thin", IFF_TUN_NO_PI))
    for command in (
        f"ip address add {address}/24 dev thin",
        "ip link set thin up",
        "tc qdisc add dev thin root tbf rate 2mbit burst 1600 latency 100ms overhead 14",
    ):
        subprocess.run(command.split(), check=True)
    return device


def carry_packets(source: int, sink: int, case: Case, chance: random.Random) -> None:
    flying: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def depart() -> None:
        while packet := os.read(source, 2048):
            if chance.random() * 100 >= case.loss_percent:
                flying.put((time.monotonic() + case.round_trip_ms / 2000, packet))

    def arrive() -> None:
        for due, packet in iter(flying.get, None):
            time.sleep(max(0, due - time.monotonic()))
            os.write(sink, packet)

    background(depart)
    background(arrive)


def serve(server: socket.socket, host: str, size: int) -> tuple[str, int]:
    def answer() -> None:
        with server.accept()[0] as connection:
            connection.recv(1)
            connection.sendall(bytes(size))

    server.bind((host, 7000))
    server.listen()
    background(answer)
    return host, 7000


def download(client: socket.socket, address: tuple[str, int], size: int) -> float:
    start = time.monotonic()
    client.connect(address)
    client.sendall(b"?")
    assert len(client.makefile("rb").read(size)) == size
    return time.monotonic() - start


def over_kernel(case: Case, seed: int) -> float:
    server = enter_new_namespace(case.congestion)
    far = add_device("192.0.2.1")
    address = serve(server, "192.0.2.1", case.size)
    client = enter_new_namespace(case.congestion)
    near = add_device("192.0.2.2")
    carry_packets(far, near, case, random.Random(seed))
    carry_packets(near, far, case, random.Random(-seed))
    return download(client, address, case.size)


def over_relay(case: Case, seed: int) -> float:
    host, port = serve(enter_new_namespace(case.congestion), "127.0.0.1", case.size)
    model = "cubic" if case.congestion == "cubic" else "steady"
    command = [sys.argv[1], f"{host}:{port}", 2, case.round_trip_ms, case.loss_percent, model, seed]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as relay:
        try:
            assert relay.stdout
            return download(socket.socket(), (host, int(relay.stdout.readline().split(":")[1])), case.size)
        finally:
            relay.kill()


def summary(seconds: list[float]) -> str:
    return f"{statistics.median(seconds):.2f} ({min(seconds):.2f} to {max(seconds):.2f})"


if __name__ == "__main__":
    with Pool(len(CASES) * REPEATS, maxtasksperchild=1) as pool:
        runs = {
            (case, path): [pool.apply_async(path, (case, seed)) for seed in range(1, REPEATS + 1)]
            for case in CASES
            for path in (over_kernel, over_relay)
        }
        print("| Bytes | Round trip, ms | Loss, % | Congestion | Kernel, s | Runner, s |")
        for case in CASES:
            times = [summary([run.get() for run in runs[case, path]]) for path in (over_kernel, over_relay)]
            print("|", " | ".join([*map(str, case), *times]), "|", flush=True)
