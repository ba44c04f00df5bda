"""Keeps a PostgreSQL table equal to a depot's `main`. Either end, or this program, may stop at any time.

    LARCH_TOKEN=$(larch token --read-only) python follow_into_postgres.py http://127.0.0.1:7480 dbname=land

Each move of `main` is one transaction, which also stores the cursor that resumes the watch after it.
"""

import base64
import json
import os
import sys
import time
from http import HTTPStatus
from http.client import HTTPException, HTTPResponse
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import psycopg

URL, DATABASE = sys.argv[1:]
SETUP = """
    SELECT pg_advisory_lock(hashtext('larch_records'));  -- A second follower waits here.
    CREATE TABLE IF NOT EXISTS larch_records (key bytea PRIMARY KEY, value bytea, conflict boolean);
    CREATE TABLE IF NOT EXISTS larch_position (cursor text)
"""
COUNT = "SELECT count(*) FROM larch_records"
PUT = """
    INSERT INTO larch_records VALUES (%s, %s, %s)
    ON CONFLICT (key) DO UPDATE SET value = excluded.value, conflict = excluded.conflict
"""


def get(operation: str) -> HTTPResponse:
    headers = {"Authorization": f"Bearer {os.environ['LARCH_TOKEN']}"}
    answer: HTTPResponse = urlopen(Request(f"{URL}/v1/{operation}", headers=headers), timeout=600)
    return answer


def field(row: dict[str, str], name: str) -> bytes:
    return row[name].encode() if name in row else base64.b64decode(row[f"{name}_base64"])


def load(database: psycopg.Connection) -> str:
    scan = get("scan")
    # A stamp expires if the load is slow. From a cursor, a depot can make that version again.
    cursor = scan.headers["Larch-Cursor"]
    database.execute("DELETE FROM larch_records")
    with database.cursor().copy("COPY larch_records FROM STDIN") as table:
        rest = b""
        # Iterating over the lines would take a scan that was cut short for a whole one.
        while part := scan.read(1 << 16):
            *lines, rest = (rest + part).split(b"\n")
            for row in map(json.loads, lines):
                table.write_row((field(row, "key"), field(row, "value"), row.get("conflict", False)))
    # Behind a proxy, only the bytes that are still due may show that the scan was cut.
    if rest or scan.length:
        raise ConnectionError("the scan was cut short")
    database.execute("INSERT INTO larch_position VALUES (%s)", [cursor])
    return cursor


def start_over(database: psycopg.Connection) -> None:
    database.rollback()
    database.execute("DELETE FROM larch_position")
    database.commit()


def follow(database: psycopg.Connection) -> None:
    database.execute(SETUP)
    (cursor,) = database.execute("SELECT cursor FROM larch_position").fetchone() or [load(database)]
    database.commit()
    try:
        watch = get(f"watch?since={cursor}")
    except HTTPError as error:
        if error.code == HTTPStatus.GONE:
            start_over(database)
        raise
    is_counted = False
    for row in map(json.loads, watch):
        if "change" not in row:
            if not is_counted and database.execute(COUNT).fetchone() != (row["keys"],):
                start_over(database)
                raise ValueError("the table does not have the keys of its version")
            is_counted = True
            database.execute("UPDATE larch_position SET cursor = %s", [row["cursor"]])
            database.commit()
        elif row["change"] == "deleted":
            database.execute("DELETE FROM larch_records WHERE key = %s", [field(row, "key")])
        else:
            database.execute(PUT, [field(row, "key"), field(row, "new"), row.get("conflict", False)])
    raise ConnectionError("the watch has ended")


while True:
    try:
        # An exception rolls back half a move.
        with psycopg.connect(DATABASE, client_encoding="utf8") as connection:
            follow(connection)
    except (OSError, HTTPException, KeyError, ValueError, psycopg.OperationalError) as failure:
        print(f"trying again after {failure!r}", file=sys.stderr)
        time.sleep(1)
