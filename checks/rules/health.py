"""Promise 4, and what no request may meet: damage, crashes, hangs and errors without a cause."""

import re
from collections.abc import Iterator
from math import inf

from checks.record import Event
from checks.rules.common import Record, of_kind

ORDINARY = ("ok", "absent", "head_moved", "unknown", "unsent", "peer", "declined")
NEED_NO_PEER = ("get", "scan", "count", "save", "commit")
ANSWERS = {"wait": ["waiting"], "watch": ["expired"]}
"""Errors that are a request's way of saying no. Other rules judge whether it was right to."""

SIGNS_OF_DAMAGE = re.compile("damaged|corrupt|checksum|panic", re.IGNORECASE)
UNREADABLE_PARCEL = re.compile("parcel [0-9a-f]+ is damaged on this disk")
"""A parcel is only a copy, so one that cannot be read is dropped and made or fetched again."""
LACKS_ONLY_LOCAL_WORK = re.compile(r"lacks ((?:\d+ edits? on [\w-]+(?:, )?)+)\. A local")


def _open_branches(record: Record, wait: Event) -> set[str]:
    """Those that the crew saved on, and had neither merged nor deleted on this disk before the wait."""
    own = [it for it in record if it.replica == wait.replica and it.start < wait.end]
    undone = {it.sent["of"] for it in of_kind(own, "withdraw") if it.outcome != "declined"}
    # A write to a local branch is recorded together with its merge.
    steps = [it for it in of_kind(own, "write", "drop_branch") if "branch" in it.sent]
    ended = [it for it in steps if it.ok and it.end < wait.start and it.life == wait.life]
    saved_on = {it.sent["branch"] for it in steps if it.kind == "write"}
    return saved_on - {it.sent["branch"] for it in ended if it.sent["id"] not in undone}


def _keeps_local_work(record: Record, event: Event) -> bool:
    """A van may not be wiped while a branch that its crew saved on, or a write-off's tag, has a last copy."""
    lacked = LACKS_ONLY_LOCAL_WORK.search(event.got.get("message", ""))
    if not lacked or event.kind != "wait" or event.sent["until"] != "delivered":
        return False
    earlier = [it for it in record if it.start < event.end]
    branches = _open_branches(record, event)
    wrote_off = any(it.got["fault"] == "writing off a commit" for it in of_kind(earlier, "fault"))
    return all(
        name in branches or (wrote_off and name.startswith("before-write-off-"))
        for name in re.findall(r" on ([\w-]+)", lacked[1])
    )


def nothing_fails_without_a_cause(record: Record) -> Iterator[str]:
    """An `excuse` lists the errors that a replica may give from then on, such as `disk` when it is full."""
    excused: dict[str, list[str]] = {}
    first_restore = min((event.start for event in of_kind(record, "restore")), default=inf)
    failed_reads = [event.start for event in of_kind(record, "fault") if event.got["fault"] == "fail a read"]
    first_failed_read = min(failed_reads, default=inf)
    for event in record:
        if event.end > first_failed_read and UNREADABLE_PARCEL.search(event.got.get("reason", "")):
            continue
        allowed = excused.get(event.replica, []) + ANSWERS.get(event.kind, [])
        if event.kind == "sync" and (event.end > first_restore or event.sent.get("may_wait")):
            # A restore can lose commits that later work was built on, and `sync` must then say that it waits.
            allowed = [*allowed, "waiting"]
        if event.outcome == "refused" and _keeps_local_work(record, event):
            allowed = [*allowed, "refused"]
        if event.kind in ("get", "scan"):
            # Reads go on when a disk is full.
            allowed = [error for error in allowed if error != "disk"]
        if event.kind == "excuse":
            excused[event.replica] = event.got["errors"]
        elif event.outcome not in ORDINARY and event.outcome not in allowed:
            yield f"{event}"
        elif event.outcome == "peer" and event.kind in NEED_NO_PEER:
            yield f"a request that needs no link failed for want of one: {event}"
        elif event.outcome == "head_moved" and "guard" not in event.sent:
            yield f"a request with no condition was refused: {event}"
        elif "damaged" not in allowed and event.kind == "verify" and event.got.get("damaged"):
            yield f"a head lacks a node: {event}"
        elif SIGNS_OF_DAMAGE.search(reason := event.got.get("reason", "")):
            is_own = "on this disk" in reason and "the peer" not in reason
            if not any("damaged" in errors for errors in ([allowed] if is_own else excused.values())):
                yield f"a server met damage: {event}"


def unfinished_clones_answer_no_reads(record: Record) -> Iterator[str]:
    """A `probe` counts keys that the source has always had. It may fail, but may not give another number."""
    for probe in of_kind(record, "count"):
        if probe.ok and probe.got["count"] != probe.sent["whole"]:
            yield f"a part was taken for the whole: {probe}"


def claims_hold(record: Record) -> Iterator[str]:
    for event in of_kind(record, "claim"):
        claim = event.got
        actual = claim["actual"]
        if (
            actual != claim.get("equals", actual)
            or actual not in claim.get("among", [actual])
            or ("at_most" in claim and actual > claim["at_most"])
            or ("at_least" in claim and actual < claim["at_least"])
        ):
            bounds = {name: bound for name, bound in claim.items() if name not in ("what", "actual")}
            yield f"[{event.start:.1f}] {claim['what']}: got {str(actual)[-1500:]}, wanted {bounds}"
