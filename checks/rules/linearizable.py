"""Promise 2: each register's history is linearizable, across processes and faces.

The search sweeps through time, and keeps every state that some order of the requests so far could leave.
A write with no answer may take effect at any later time, or never. If a read saw it, it took effect before
that read ended. If none did, it is a *ghost*, and can only explain why a swap was refused.
"""

import math
from collections.abc import Container, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from checks.record import Event
from checks.rules.common import WITHOUT_EFFECT, Record, grouped, is_raw, of_kind

GHOST = "a value that nobody read"


@dataclass(frozen=True, eq=False)
class Request:
    event: Event
    end: float
    action: str
    expected: str | None = None
    value: str | None = None


class State(NamedTuple):
    value: str | None
    applied: frozenset[Request]
    ghosts_spent: int


def _key(event: Event) -> str:
    return str(event.sent.get("key") or next(iter(event.sent["rows"]), ""))


def _requests(events: list[Event], raw_lives: Container[int]) -> tuple[list[Request], list[Event]]:
    first_read: dict[str | None, float] = {}
    requests, ghosts = [], []
    for read in of_kind(events, "get"):
        if read.answered:
            first_read[read.got["value"]] = min(read.end, first_read.get(read.got["value"], read.end))
            requests.append(Request(read, read.end, "read", read.got["value"]))
    first_saved = min((save.end for save in of_kind(events, "save") if save.ok), default=math.inf)
    for save in of_kind(events, "save"):
        value = save.sent["rows"][_key(save)]
        action, expected = ("swap", save.sent["saw"][-1]) if "saw" in save.sent else ("write", None)
        if save.outcome == "head_moved":
            # On a default branch, other keys move the root too. So do the saves that a raw copy came
            # with, which its first write seals as joins.
            is_alone = save.sent["branch"] and (save.life not in raw_lives or save.start > first_saved)
            if action == "swap" and (save.sent["guard"] == "key" or is_alone):
                requests.append(Request(save, save.end, "refusal", expected))
        elif save.ok:
            requests.append(Request(save, save.end, action, expected, value))
        elif save.outcome not in WITHOUT_EFFECT:
            if value in first_read:
                requests.append(Request(save, max(save.start, first_read[value]), action, expected, value))
            else:
                ghosts.append(save)
    return requests, ghosts


def _apply(state: State, request: Request, ghosts: list[Event], now: float) -> State | None:
    applied = state.applied | {request}
    matches = state.value == request.expected
    if request.action == "write" or (request.action == "swap" and matches):
        return State(request.value, applied, state.ghosts_spent)
    if request.action == ("read" if matches else "refusal"):
        return State(state.value, applied, state.ghosts_spent)
    if request.action == "refusal":
        begun = [ghost for ghost in ghosts if ghost.start <= now]
        if any(ghost.sent.get("saw") == [state.value] for ghost in begun):
            return State(GHOST, applied, state.ghosts_spent)
        if state.ghosts_spent < sum("saw" not in ghost.sent for ghost in begun):
            return State(GHOST, applied, state.ghosts_spent + 1)
    return None


def _first_impossible(events: list[Event], raw_lives: Container[int] = ()) -> Request | None:
    requests, ghosts = _requests(events, raw_lives)
    moments = [(each.event.start, False, each) for each in requests] + [
        (each.end, True, each) for each in requests
    ]
    states = {State(None, frozenset(), 0)}
    running: set[Request] = set()
    for now, ends, request in sorted(moments, key=lambda moment: moment[:2]):
        if not ends:
            running.add(request)
            continue
        frontier = list(states)
        while frontier:
            state = frontier.pop()
            for other in running - state.applied if request not in state.applied else ():
                if (after := _apply(state, other, ghosts, now)) and after not in states:
                    states.add(after)
                    frontier.append(after)
        running.remove(request)
        states = {
            each._replace(applied=each.applied - {request}) for each in states if request in each.applied
        }
        if not states:
            return request
    return None


def registers_are_linearizable(record: Record) -> Iterator[str]:
    requests = (event for event in of_kind(record, "get", "save") if _key(event).startswith("register/"))
    for events in grouped(
        requests, lambda event: (event.replica, _key(event), event.sent["branch"])
    ).values():
        restores = (it for it in of_kind(record, "restore") if it.replica == events[0].replica)
        if culprit := _first_impossible(events, {it.life + 1 for it in restores if is_raw(it)}):
            nearby = [event for event in events if event.start <= culprit.end][-8:]
            yield f"no order explains {culprit.event}, after" + "".join(
                f"\n      {event}" for event in nearby
            )
        for read in of_kind(events, "get"):
            if read.ok and len(read.got["sides"]) > 1:
                yield f"a key with one writer is in conflict: {read}"
                break
