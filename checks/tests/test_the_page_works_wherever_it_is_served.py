"""Every link and form of the status page works over HTTPS, and under a proxy's prefix."""

import base64
import json
import ssl
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from html.parser import HTMLParser
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urldefrag, urlencode, urljoin, urlsplit
from urllib.request import HTTPSHandler, OpenerDirector, ProxyHandler, build_opener

import pytest

PREFIX = "/fleet/north/"


@dataclass
class Form:
    action: str
    fields: dict[str, str] = field(default_factory=dict)


class Page(HTMLParser):
    def __init__(self, browser: OpenerDirector, url: str, form: dict[str, str] | None = None) -> None:
        super().__init__()
        self.links: set[str] = set()
        self.buttons: dict[str, Form] = {}
        with browser.open(url, None if form is None else urlencode(form).encode(), timeout=60) as reply:
            self.url, self.text, self.form = reply.url, reply.read().decode(), Form("")
        self.feed(self.text)

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        given = {name: value or "" for name, value in attrs}
        assert tag != "script" and "src" not in given
        if tag in ("a", "form"):
            self.form = Form(urldefrag(urljoin(self.url, given["href" if tag == "a" else "action"])).url)
            self.links.add(self.form.action)
        elif tag == "input":
            self.form.fields[given["name"]] = given.get("value", "")
        elif tag == "button" and "name" in given:
            self.buttons[given["value"]] = Form(
                self.form.action, self.form.fields | {"choice": given["value"]}
            )


@contextmanager
def proxy(upstream: str, trust: ssl.SSLContext) -> Iterator[str]:
    """Passes on all that is under the prefix, without the prefix. It rewrites nothing in an answer."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if not self.path.startswith(PREFIX):
                return self.send_error(404)
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            server = HTTPSConnection(urlsplit(upstream).netloc, context=trust, timeout=60)
            server.request(
                self.command, "/" + self.path.removeprefix(PREFIX), body or None, dict(self.headers)
            )
            reply = server.getresponse()
            self.send_response_only(reply.status)
            for name, value in reply.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply.read())
            server.close()

        def do_POST(self) -> None:
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}{PREFIX}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("is_proxied", [False, True])
def test_an_operator_follows_every_link_and_decides(program: Path, tmp_path: Path, is_proxied: bool) -> None:
    def run(*command: object, status: int = 0) -> str:
        done = subprocess.run(
            list(map(str, command)), cwd=tmp_path, capture_output=True, text=True, timeout=120
        )
        assert done.returncode == status, done.stderr
        return done.stdout.strip()

    def larch(replica: str, line: str, status: int = 0) -> str:
        return run(program, "-C", replica, *line.split(), status=status)

    key = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -out certificate"
    run("openssl", *key.split(), "-subj", "/CN=x", "-addext", "subjectAltName=IP:127.0.0.1")
    trust = ssl.create_default_context(cafile=tmp_path / "certificate")
    for line in (
        "init",
        "policy --hold-member van",
        "branch b",
        "put lot/1 a",
        "put lot/1 b -b b",
        "merge b",
    ):
        larch("depot", line)
    browser = build_opener(ProxyHandler({}), HTTPSHandler(context=trust))
    password = base64.b64encode(f"any:{larch('depot', 'token')}".encode()).decode()
    browser.addheaders = [("Authorization", f"Basic {password}"), ("Accept", "text/html")]

    serve = (
        "--json -C depot serve --listen 127.0.0.1:0 --http 127.0.0.1:0 --http-cert certificate --http-key key"
    )
    with subprocess.Popen([program, *serve.split()], cwd=tmp_path, stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout
            said: dict[str, str] = {}
            while not {"url", "address"} <= said.keys():
                said |= json.loads(server.stdout.readline())
            (tmp_path / "invitation").write_text(larch("depot", "invite van"))
            run(program, "clone", said["address"], "van", "--invite", "invitation")
            larch("van", "put lot/2 c")
            larch("van", f"sync {said['address']}", status=11)
            with proxy(said["url"], trust) as proxied:
                assert said["url"].startswith("https://")
                visit(browser, proxied if is_proxied else said["url"].rstrip("/") + "/")
        finally:
            server.kill()
    assert [larch("depot", f"get lot/{lot}") for lot in "12"] == ["a", "c"]


def visit(browser: OpenerDirector, home: str) -> None:
    waiting = [home + start for start in ("", "vans/", "index.html")]
    seen = set(waiting)
    buttons: dict[str, Form] = {}
    while waiting:
        page = Page(browser, waiting.pop())
        assert all(link.startswith(home) for link in page.links | {page.url})
        waiting += page.links - seen
        seen |= page.links
        buttons |= page.buttons
    assert {"", "vans", "held", "conflicts", "conflict"} <= {
        it.removeprefix(home).split("?")[0] for it in seen
    }
    for choice, outcome in (("1", "Resolved 1 conflict"), ("accept", "Accepted")):
        page = Page(browser, buttons[choice].action, buttons[choice].fields)
        assert page.url.startswith(home) and outcome in page.text
