"""HTTP, the Python package and terminals."""

import http.client
import json
import os
import pty
import subprocess
import sys
from contextlib import closing
from pathlib import Path

from checks.cases.scene import Case, Scene, outcome, put, table
from checks.harness.replica import ENVIRONMENT, PATIENCE, Replica


def _ask(
    replica: Replica, method: str, path: str, body: bytes | None = None, **headers: str
) -> tuple[int, str]:
    headers = {"Authorization": f"Bearer {replica.token}"} | {
        it.replace("_", "-"): headers[it] for it in headers
    }
    with closing(http.client.HTTPConnection("127.0.0.1", replica.http_port, timeout=PATIENCE)) as connection:
        connection.request(method, path, body, headers)
        answer = connection.getresponse()
        return answer.status, answer.read().decode()


def web(scene: Scene) -> None:
    claim, depot = scene.claim, scene.depot
    put(depot, k="A")
    without_token = [
        _ask(depot, "GET", it, Authorization="")[0] for it in ("/health", "/v1/root", "/metrics", "/")
    ]
    claim("only /health needs no token", without_token, equals=[200, 401, 401, 401])
    for query in ("root?x=1", "value?key=k&key=j", "root?branch=main&at=main"):
        claim(f"{query} is refused", _ask(depot, "GET", f"/v1/{query}")[0], equals=400)
    for header in ({"Content_Encoding": "gzip"}, {"Content_Range": "bytes 0-0/2"}):
        claim(f"{header} is refused", _ask(depot, "PUT", "/v1/value?key=k", b"B", **header)[0], at_least=400)
    claim("refused requests change nothing", table(depot), equals={"k": "A"})
    claim("the status page", _ask(depot, "GET", "/")[0], equals=200)
    for path, methods in json.loads(_ask(depot, "GET", "/v1/openapi.json")[1])["paths"].items():
        if "get" in methods and "watch" not in path:
            claim(f"the described route {path}", _ask(depot, "GET", path)[0], among=[200, 400])


def moved(scene: Scene) -> None:
    depot = scene.depot
    put(depot, k="A")
    scene.stage.record.note("excuse", depot.name, errors=["invalid", "refused", "not_found", "disk"])
    depot.directory.rename(scene.folder / "moved")
    try:
        status = _ask(depot, "PUT", "/v1/value?key=k", b"B")[0]
    except ConnectionError:
        status = 500
    scene.claim("a server whose replica was moved refuses to save", status, at_least=400)


def python(scene: Scene) -> None:
    if "python" in scene.stage.options.faces:
        script = Path(__file__).with_name("python_program.py")
        program = scene.depot.spawn([sys.executable, str(script), str(scene.folder / "python")])
        errors = program.communicate(timeout=PATIENCE)[1].decode()
        scene.claim(f"the program ends well: {errors}", program.returncode, equals=0)


def terminal(scene: Scene) -> None:
    depot, red = scene.depot, "\x1b[31m"
    scene.claim("a control code is saved", outcome(depot, "put", "k", red), equals="ok")
    screen, device = pty.openpty()
    plain = [word for word in depot.command("get", "k") if word != "--json"]
    subprocess.run(plain, stdout=device, env=ENVIRONMENT, check=True, timeout=PATIENCE)
    scene.claim("a terminal gets an escape", os.read(screen, 99).decode().strip(), equals="\\u001b[31m")
    scene.claim("a pipe gets the bytes", scene.stage.output(depot, "get", "k").decode(), equals=red)
    for descriptor in (screen, device):
        os.close(descriptor)


CASES: list[Case] = [web, moved, python, terminal]
