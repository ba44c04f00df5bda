"""Takes one whole move of a watch through each face, and then drops the watch without warning."""

import http.client
import json
import threading
from collections.abc import Callable
from contextlib import closing
from typing import Any

from checks.harness.clients import Answer, Client, Python
from checks.harness.replica import ERRORS, PATIENCE
from checks.harness.values import stamp_of
from checks.record import Event, Json


def sides_of(row: Json) -> list[str | None]:
    """The stamps of a key's value, or of all its sides."""
    return sorted((stamp_of(side) for side in row.get("sides") or [row]), key=str)


def _as_row(value: str | None) -> Json:
    return {"delete": True} if value is None else {"value": value}


def _change(line: Json) -> list[Any]:
    return [line["key"], stamp_of(_as_row(line["old"])), sides_of(line | _as_row(line["new"]))]


def _command_line(client: Client, since: str) -> Answer:
    replica = client.replica
    process = replica.spawn(replica.command("watch", "--since", since))
    assert process.stdout and process.stderr
    patience = threading.Timer(PATIENCE, replica.kill, [[process]])
    patience.daemon = True
    patience.start()
    try:
        # Only the last line of a move has a new cursor.
        lines: list[Json] = []
        for text in process.stdout:
            if text.endswith(b"\n"):
                lines.append(json.loads(text))
                if lines[-1]["cursor"] != since:
                    return "ok", {"lines": lines, "cursor": lines[-1]["cursor"]}
        if patience.finished.wait(0):
            return "hung", {}
        message = process.stderr.read().decode(errors="replace")[-600:]
        return ERRORS.get(process.wait()) or replica.death(process), {"message": message}
    finally:
        patience.cancel()
        replica.kill([process])


def _http(client: Client, since: str) -> Answer:
    port, headers = client.replica.http_port, {"Authorization": f"Bearer {client.replica.token}"}
    if port is None:
        return "unsent", {}
    lines: list[Json] = []
    try:
        with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=PATIENCE)) as connection:
            connection.request("GET", f"/v1/watch?since={since}", headers=headers)
            for number, text in enumerate(connection.getresponse()):
                line = json.loads(text)
                if "error" in line:
                    return line["error"], line
                if "change" in line:
                    lines.append(line)
                elif number:
                    return "ok", {"lines": lines, "cursor": line["cursor"]}
    except TimeoutError:
        return "hung", {}
    except (OSError, http.client.HTTPException, json.JSONDecodeError):
        pass
    return "unknown", {}


def _python(client: Client, since: str) -> Answer:
    assert isinstance(client, Python)
    return client.call(request="watch", since=since, timeout=PATIENCE)


WATCHES: dict[str, Callable[[Client, str], Answer]] = {"cli": _command_line, "http": _http, "python": _python}


def next_move(client: Client, since: str) -> Event:
    """Records `changes`, each a key with its old value and its new sides, and the next `cursor`."""
    with client.replica.record.timing(client.replica.event("watch", client.face, since=since)) as event:
        event.outcome, event.got = WATCHES[client.face](client, since)
        if event.ok:
            event.got["changes"] = [_change(line) for line in event.got.pop("lines")]
    return event
