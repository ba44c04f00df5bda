"""Compares transports on links that the kernel shapes. Run it as root; it needs `ip`, `tc` and `nft`.

    cargo build --release -p larch-net --example transports
    python3 crates/net/examples/transports/compare.py target/release/examples/transports [TRANSPORTS [CASE...]]

Each run has three network namespaces: server, router and van. The router limits both directions with `tbf`, and
two processes carry packets between it and the van, with the delay and the loss.
"""

import ctypes
import fcntl
import json
import os
import socket
import statistics
import struct
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress
from multiprocessing import Pool
from typing import NamedTuple

CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
SECONDS, EVENT_AT, SEEDS, AT_ONCE = 60, 20, 3, 72
SERVER, VAN, MOVED_VAN = "192.0.2.1", "198.51.100.2", "203.0.113.2"


class Case(NamedTuple):
    mbit: float
    round_trip_ms: int
    loss_percent: float
    event: str = ""
    queue_ms: int = 100


class Run(NamedTuple):
    share: float
    early_share: float
    call_ms: float
    others_share: float
    cpu_seconds: float


CASES = [
    Case(0.25, 50, 0),
    Case(0.25, 600, 1),
    Case(2, 50, 0),
    Case(2, 200, 0.5),
    Case(2, 600, 1),
    Case(2, 600, 5),
    Case(2, 600, 1, "both ways"),
    Case(2, 200, 0.5, queue_ms=1000),
    Case(20, 600, 1),
    Case(100, 50, 0),
    Case(100, 200, 0.5),
    Case(2, 50, 0, "beside cubic"),
    Case(2, 600, 0, "beside cubic"),
    Case(2, 50, 0, "beside cubic", queue_ms=1000),
    Case(2, 200, 0.5, "beside bbr"),
    Case(2, 600, 1, "slows"),
    Case(2, 600, 1, "no udp"),
    Case(2, 600, 1, "new address"),
]


def run_in(namespace: str, *commands: str) -> None:
    for command in commands:
        subprocess.run(["ip", "netns", "exec", namespace, *command.split()], check=True)


def enter(namespace: str) -> None:
    with open(f"/run/netns/{namespace}") as handle:
        if ctypes.CDLL(None, use_errno=True).setns(handle.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "cannot enter a network namespace")


def add_radio(namespace: str, address: str) -> int:
    enter(namespace)
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"radio", IFF_TUN_NO_PI))
    run_in(namespace, f"ip address add {address}/32 dev radio", "ip link set radio up txqueuelen 5000")
    run_in(namespace, "ip route add default dev radio")
    return device


def shape(router: str, mbit: float, queue_ms: int) -> None:
    limit = f"root tbf rate {mbit}mbit burst {max(3000, int(mbit * 500))} latency {queue_ms}ms"
    run_in(router, f"tc qdisc replace dev radio {limit}", f"tc qdisc replace dev wire {limit}")


def download_beside(server: str, van: str, congestion: str, seconds: float) -> int:
    """Another program's download. Returns its bytes."""
    enter(server)
    listener = socket.create_server((SERVER, 7001))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion.encode())

    def send() -> None:
        with suppress(OSError):
            listener.accept()[0].sendall(bytes(1 << 26))

    threading.Thread(target=send, daemon=True).start()
    enter(van)
    received, end = 0, time.monotonic() + seconds
    with suppress(TimeoutError), socket.create_connection((SERVER, 7001), timeout=seconds / 2) as connection:
        while time.monotonic() < end:
            received += len(connection.recv(1 << 16))
    return received


def measure(case: Case, transport: str, seed: int) -> Run:
    server, router, van = (f"lt{os.getpid()}-{part}" for part in ("server", "router", "van"))
    with ExitStack() as stack:

        def start(
            namespace: str, nice: int, *words: object, fds: tuple[int, ...] = ()
        ) -> subprocess.Popen[str]:
            command = map(str, ["nice", "-n", nice, "ip", "netns", "exec", namespace, sys.argv[1], *words])
            process = subprocess.Popen(list(command), stdout=subprocess.PIPE, text=True, pass_fds=fds)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        for namespace in (server, router, van):
            subprocess.run(["ip", "netns", "add", namespace], check=True)
            stack.callback(subprocess.run, ["ip", "netns", "delete", namespace])
        run_in(server, f"ip link add wire type veth peer name wire netns {router}", "ip link set wire up")
        run_in(router, "ip address add 192.0.2.2/24 dev wire", "ip link set wire up")
        run_in(server, f"ip address add {SERVER}/24 dev wire", "ip route add default via 192.0.2.2")
        run_in(router, "sysctl -qw net.ipv4.ip_forward=1")
        far, near = add_radio(router, "198.51.100.1"), add_radio(van, VAN)
        shape(router, case.mbit, case.queue_ms)
        if case.event == "no udp":
            chain = "nft add chain ip wall through { type filter hook forward priority 0 ; }"
            run_in(
                router, "nft add table ip wall", chain, "nft add rule ip wall through ip protocol udp drop"
            )
        for way, ends in enumerate([(far, near), (near, far)]):
            delay, loss = case.round_trip_ms // 2, case.loss_percent / 100
            start(router, -19, "carry", *ends, delay, loss, 2 * seed + way, fds=ends)
        ways = "both" if case.event == "both ways" else "one"
        serving = start(server, -10, "serve", transport, f"{SERVER}:7000", ways)
        assert serving.stdout and serving.stdout.readline()
        fetching = start(van, -10, "fetch", transport, f"{SERVER}:7000", SECONDS)

        time.sleep(EVENT_AT)
        rate, others = case.mbit * 125_000, 0
        if case.event == "slows":
            shape(router, case.mbit / 4, case.queue_ms)
            rate /= 4
        elif case.event == "new address":
            run_in(van, f"ip address add {MOVED_VAN}/32 dev radio", f"ip address delete {VAN}/32 dev radio")
        elif case.event.startswith("beside"):
            others = download_beside(server, van, case.event.split()[1], SECONDS - EVENT_AT)
        received, waits = json.loads(fetching.communicate()[0])
        with open(f"/proc/{serving.pid}/schedstat") as times:
            cpu_seconds = int(times.read().split()[0]) / 1e9

    since = 0 if case.event in ("", "both ways", "no udp") else EVENT_AT
    capacity = rate * (SECONDS - since)
    share = (received[-1] - [0, *received][since]) / capacity
    early = received[9] / (case.mbit * 125_000 * 10)
    return Run(share, early, statistics.median(waits or [SECONDS * 1000]), others / capacity, cpu_seconds)


def summary(runs: list[Run]) -> str:
    median = Run(*map(statistics.median, zip(*runs, strict=True)))
    text = f"{median.share:.2f} (worst {min(run.share for run in runs):.2f}, first 10 s {median.early_share:.2f})"
    others = f", other {median.others_share:.2f}" if median.others_share else ""
    return f"{text}, call {median.call_ms:.0f} ms, {median.cpu_seconds:.1f} CPU s{others}"


if __name__ == "__main__":
    transports = (sys.argv[2] if len(sys.argv) > 2 else "tcp,tcp-4,quic-bbr,quic").split(",")
    cases = [CASES[int(number)] for number in sys.argv[3:]] or CASES
    with Pool(AT_ONCE, maxtasksperchild=1) as pool:
        runs = {
            (case, transport): [pool.apply_async(measure, (case, transport, seed)) for seed in range(SEEDS)]
            for transport in transports
            for case in cases
        }
        for case in cases:
            print(*case)
            for transport in transports:
                print(f"  {transport:9}", summary([run.get() for run in runs[case, transport]]), flush=True)
