"""Times attachments on 2 Mbit/s links: `time_attachments.py LARCH SHAPED_RELAY SCRATCH [link|night]`.

SHAPED_RELAY is the example of that name in larch-fleet. Every photo is compared after its trip.
"""

import json
import random
import shutil
import statistics
import subprocess
import sys
import time
from base64 import b64encode
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

LARCH, RELAY, SCRATCH = (Path(it).resolve() for it in sys.argv[1:4])
BYTES_A_SECOND, PHOTO, PHOTOS = 250_000, 2_000_000, 10
PATHS = [(50, 0.0), (200, 0.5), (600, 1.0)]
"""Round trips in milliseconds, each with its loss in percent."""
VANS, EDITS = 6, 1000


def photo(number: int) -> bytes:
    return random.Random(number).randbytes(PHOTO)


class Fleet(ExitStack):
    def __init__(self, name: str) -> None:
        super().__init__()
        self.dir = SCRATCH / name
        self.dir.mkdir(parents=True)
        self.callback(shutil.rmtree, self.dir)
        self.run("depot", "init", "--name", "depot")
        self.run("depot", "policy", "--off")
        self.address = json.loads(self.start(self.command("depot", "serve", "--listen", "127.0.0.1:0")))[
            "address"
        ]

    def command(self, replica: str, *arguments: str) -> list[str]:
        return [str(LARCH), "--json", "-C", str(self.dir / replica), *arguments]

    def run(self, replica: str, *arguments: str, data: bytes = b"") -> bytes:
        return subprocess.run(
            self.command(replica, *arguments), input=data, capture_output=True, check=True
        ).stdout

    def row(self, replica: str, *arguments: str) -> dict[str, Any]:
        return dict(json.loads(self.run(replica, *arguments)))

    def start(self, command: list[str]) -> bytes:
        process = self.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        )
        self.callback(process.kill)
        assert process.stdout
        return process.stdout.readline()

    def van(self, name: str, path: tuple[int, float], seed: int) -> str:
        """Gives the address of its link."""
        invitation = self.row("depot", "invite", name)["invitation"]
        self.run(name, "clone", self.address, "--invite", "-", data=invitation.encode())
        shape = ["2", *map(str, path), "steady", str(seed)]
        return self.start([str(RELAY), self.address, *shape]).decode().strip()

    def attach(self, van: str) -> None:
        for number in range(PHOTOS):
            self.run(van, "attach", f"photo/{van}/{number}", "-", data=photo(number))

    def time_note(self, van: str, key: str) -> float:
        self.run(van, "put", key, "a note")
        # A van that is left to seal its own saves does so ever more rarely.
        self.run(van, "commit")
        started = time.monotonic()
        while subprocess.run(self.command("depot", "get", key), capture_output=True, check=False).returncode:
            time.sleep(0.05)
        seconds = time.monotonic() - started
        time.sleep(3)
        return seconds


@contextmanager
def timed(what: str, figures: list[str]) -> Iterator[None]:
    started = time.monotonic()
    yield
    figures.append(f"{what} {PHOTOS * PHOTO / BYTES_A_SECOND / (time.monotonic() - started):.3f}")


def link(path: tuple[int, float]) -> str:
    figures = [f"{path[0]} ms, {path[1]}% loss"]
    with Fleet(f"link-{path[0]}") as fleet:
        crew, reader = fleet.van("crew", path, 1), fleet.van("reader", path, 2)
        fleet.start(fleet.command("crew", "serve", "--peer", crew))
        usual = [fleet.time_note("crew", f"usual/{number}") for number in range(7)][1:]
        with timed("up", figures):
            fleet.attach("crew")
            during = [fleet.time_note("crew", f"during/{number}") for number in range(8)]
            assert fleet.row("crew", "status")["attachments"]["undelivered"]["count"], (
                "the notes came too late"
            )
            fleet.run("crew", "wait", "--delivered")
        fleet.run("reader", "sync", fleet.address)
        with timed("down", figures):
            fleet.run("reader", "attachment", "--fetch", "--prefix", "photo/", "--from", reader)
        assert all(fleet.run("reader", "attachment", f"photo/crew/{n}") == photo(n) for n in range(PHOTOS))
    notes = (f"{statistics.median(it):.2f} s (at most {max(it):.2f})" for it in (usual, during))
    return ", ".join(figures) + "; a note usually {}, during the upload {}".format(*notes)


def night(has_photos: bool, seed: int) -> float:
    """The seconds from the links opening until every van has every crew's edits."""
    with Fleet(f"night-{has_photos}-{seed}") as fleet:
        chance, vans = random.Random(seed), [f"van-{number}" for number in range(VANS)]
        links = [fleet.van(van, PATHS[at % 3], seed * VANS + at) for at, van in enumerate(vans)]
        for van in vans:
            rows = (
                {"key": f"lot/{van}/{n:06}", "value_base64": b64encode(chance.randbytes(2000)).decode()}
                for n in range(EDITS)
            )
            fleet.run(van, "import", "-", data="\n".join(map(json.dumps, rows)).encode())
            if has_photos:
                fleet.attach(van)
        started = time.monotonic()
        for van, address in zip(vans, links, strict=True):
            fleet.start(fleet.command(van, "serve", "--peer", address))
        for van in vans:
            while fleet.row(van, "count", "main", "--prefix", "lot/")["count"] < VANS * EDITS:
                time.sleep(0.1)
        seconds = time.monotonic() - started
        assert all(
            len(list((fleet.dir / van).glob("attachments/*/*"))) == PHOTOS * has_photos for van in vans
        )
        return seconds


if __name__ == "__main__":
    with ThreadPoolExecutor() as pool:
        if sys.argv[4:] == ["link"]:
            print("\n".join(pool.map(link, PATHS)))
        else:
            for seed in range(3):
                without, beside = pool.map(night, [False, True], [seed, seed])
                print(
                    f"{without:.1f} s without photos, {beside:.1f} s with: {beside / without:.3f}", flush=True
                )
