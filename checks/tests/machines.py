"""Machines around one router. Each has its own network and mount namespaces, and no way to a real network."""

import json
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

# It only turns a hang into a failure.
PATIENCE = 150


def can_make_machines() -> bool:
    return subprocess.run("unshare -nm nft list ruleset", shell=True, capture_output=True).returncode == 0


def eventually(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.05)


class Machine:
    def __init__(self, site: "Site", number: int) -> None:
        self.site, self.ipv4, self.ipv6 = site, f"10.0.{number}.2", f"fd00:{number}::2"
        self.cable = f"to{number}"
        holder = site.start(["unshare", "-nm", "sh", "-c", "echo; exec cat"], subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline()
        self.pid = holder.pid

    def command(self, script: str) -> list[str]:
        script = f"cd '{self.site.folder}'; " + script.replace("larch ", f"'{self.site.program}' ")
        return ["nsenter", "-n", "-m", "-t", str(self.pid), "sh", "-ec", script]

    def run(self, script: str, status: int = 0) -> str:
        done = subprocess.run(self.command(script), capture_output=True, text=True, timeout=PATIENCE)
        assert done.returncode == status, f"{script}: {done.stderr}"
        return done.stderr if status else done.stdout

    def serve(self, replica: str, options: str) -> int:
        """Gives the port that it listens on."""
        log = self.site.folder / f"{replica}.log"
        log.write_text("")
        self.server = self.site.start(
            self.command(f"exec larch -C {replica} serve --json {options} >{log.name}")
        )
        eventually(lambda: "listening" in log.read_text() or self.server.poll())
        line = next(line for line in log.read_text().splitlines() if "listening" in line)
        return int(json.loads(line)["address"].rpartition(":")[2])

    def replace_file(self, path: str, text: str) -> None:
        own = self.site.folder / f"{self.cable}-{Path(path).name}"
        own.write_text(text)
        self.run(f"mount --bind {own.name} {path}")


class Site(ExitStack):
    def __init__(self, program: Path, folder: Path) -> None:
        super().__init__()
        self.program, self.folder, self.count = program, folder, 0
        self.router = Machine(self, 0)
        self.router.run(
            "cd /proc/sys/net; echo 1 >ipv4/ip_forward; echo 1 >ipv6/conf/all/forwarding;"
            "echo 0 >ipv6/conf/default/accept_dad"
        )

    def start(self, command: list[str], stdout: int | None = None) -> subprocess.Popen[bytes]:
        process = self.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=stdout))
        self.callback(process.kill)
        return process

    def machine(self) -> Machine:
        self.count += 1
        new, ipv4, ipv6 = Machine(self, self.count), f"10.0.{self.count}.1", f"fd00:{self.count}::1"
        self.router.run(
            f"ip link add name {new.cable} type veth peer name eth0 netns {new.pid};"
            f"ip address add {ipv4}/24 dev {new.cable}; ip address add {ipv6}/64 dev {new.cable} nodad;"
            f"ip link set {new.cable} up"
        )
        new.run(
            f"ip address add {new.ipv4}/24 dev eth0; ip address add {new.ipv6}/64 dev eth0 nodad;"
            "ip link set lo up; ip link set eth0 gso_max_segs 1 up;"
            f"ip route add default via {ipv4}; ip route add default via {ipv6}"
        )
        return new
