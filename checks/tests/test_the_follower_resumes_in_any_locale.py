"""`python -m checks.postgres` shows the same with a real database, which these tests do not have."""

import runpy
import sys
import urllib.request
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace
from typing import NoReturn

import pytest

EXAMPLE = Path(__file__).parents[2] / "crates/larchdb/examples/follow_into_postgres.py"


def connect_to_sql_ascii(_: str, client_encoding: str | None = None) -> nullcontext[SimpleNamespace]:
    """There psycopg gives text as bytes, unless the client names an encoding."""
    row = SimpleNamespace(fetchone=lambda: ["stored" if client_encoding else b"stored"])
    return nullcontext(SimpleNamespace(execute=lambda _: row, commit=lambda: None))


def test_it_sends_the_cursor_that_it_stored(monkeypatch: pytest.MonkeyPatch) -> None:
    def end_with_the_url(request: urllib.request.Request, timeout: float) -> NoReturn:
        sys.exit(request.full_url)

    psycopg = SimpleNamespace(connect=connect_to_sql_ascii, Connection=object, OperationalError=OSError)
    monkeypatch.setitem(sys.modules, "psycopg", psycopg)
    monkeypatch.setattr(urllib.request, "urlopen", end_with_the_url)
    monkeypatch.setattr(sys, "argv", [EXAMPLE.name, "http://depot", "dbname=land"])
    monkeypatch.setenv("LARCH_TOKEN", "token")
    with pytest.raises(SystemExit, match=r"/v1/watch\?since=stored$"):
        runpy.run_path(str(EXAMPLE))
