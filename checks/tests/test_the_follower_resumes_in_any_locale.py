"""`python -m checks.postgres` shows the same with a real database, which these tests do not have."""

import runpy
import sys
import urllib.request
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace

import pytest

EXAMPLE = Path(__file__).parents[2] / "crates/larchdb/examples/follow_into_postgres.py"


def connect_to_sql_ascii(_: str, client_encoding: str | None = None) -> nullcontext[SimpleNamespace]:
    """There psycopg gives text as bytes, unless the client names an encoding."""
    row = SimpleNamespace(fetchone=lambda: ["stored" if client_encoding else b"stored"])
    return nullcontext(SimpleNamespace(execute=lambda _: row, commit=lambda: None))


def connect_to_an_empty_one(_: str, client_encoding: str | None = None) -> nullcontext[SimpleNamespace]:
    no_row, table = SimpleNamespace(fetchone=lambda: None), SimpleNamespace(copy=lambda _: nullcontext())
    return nullcontext(SimpleNamespace(execute=lambda *_: no_row, cursor=lambda: table, commit=lambda: None))


@pytest.mark.parametrize(
    ("connect", "since"), [(connect_to_sql_ascii, "stored"), (connect_to_an_empty_one, "stamp.mainline")]
)
def test_it_watches_from_the_cursor_that_it_stored_or_scanned(
    monkeypatch: pytest.MonkeyPatch, connect: object, since: str
) -> None:
    def end_at_the_watch(request: urllib.request.Request, timeout: float) -> SimpleNamespace:
        if not request.full_url.endswith("/scan"):
            sys.exit(request.full_url)
        headers = {"Larch-Stamp": "stamp", "Larch-Cursor": "stamp.mainline"}
        return SimpleNamespace(headers=headers, read=lambda _: b"", length=0)

    psycopg = SimpleNamespace(connect=connect, Connection=object, OperationalError=OSError)
    monkeypatch.setitem(sys.modules, "psycopg", psycopg)
    monkeypatch.setattr(urllib.request, "urlopen", end_at_the_watch)
    monkeypatch.setattr(sys, "argv", [EXAMPLE.name, "http://depot", "dbname=land"])
    monkeypatch.setenv("LARCH_TOKEN", "token")
    with pytest.raises(SystemExit, match=rf"/v1/watch\?since={since}$"):
        runpy.run_path(str(EXAMPLE))
