"""No write is lost and none comes back, whatever crews take back and operators restore."""

from collections.abc import Iterator
from itertools import pairwise

from checks.record import Event
from checks.rules.common import Record, grouped, of_kind
from checks.rules.lineage import Lineage, rides_along, seen_by, value_of


def _where(event: Event) -> str:
    return f"{event.replica} at {event.start:.2f}"


def only_saved_values_show(record: Record) -> Iterator[str]:
    lineage = Lineage(record)
    for read in lineage.reads + lineage.checkpoints:
        for register, shown in read.got["registers"].items():
            for token in filter(None, shown):
                author = lineage.authors.get((register, token))
                if author is None or author.start > read.end:
                    yield f"{register} shows {token} on {_where(read)}, which nobody saved or was refused"


def own_writes_show(record: Record) -> Iterator[str]:
    """Pending work may hide a side that was kept, but only if the key is marked provisional."""
    lineage = Lineage(record)
    for read in lineage.reads:
        for register, shown in read.got["registers"].items():
            for write in lineage.own_writes(read, register)[-1:]:
                is_due = lineage.must_show(write, register, read.end)
                is_due = is_due and not lineage.is_set_aside(write, register, read)
                is_hidden = is_due and not lineage.accounts_for(write, register, shown, read.end, set())
                if is_hidden and not lineage.may_mistake_a_kept_side(write, register, read):
                    yield f"{register} shows {shown} on {_where(read)}, which hides {write}"


def no_stale_reads(record: Record) -> Iterator[str]:
    lineage = Lineage(record)
    for read in lineage.reads:
        for register, shown in read.got["registers"].items():
            # What a written-off commit replaced is a side until that turns up, as checkpoints verify.
            if len(shown) > 1 and lineage.may_lack_written_off_work(read):
                continue
            # By field, a branch may show extra sides until mainline has merged them.
            is_provisional = "#" in register and len(shown) > 1 and read.sent["at"] != "main"
            if is_provisional or rides_along(read, register):
                continue
            if len(shown) > 1 and lineage.guesses_at_a_withdrawal(read, register):
                continue
            # A van's branch goes by values, so in a conflict it cannot tell one deletion from another.
            is_by_values = read.sent["at"] != "main" and not read.replica.startswith("depot")
            judged = [it for it in shown if it or not is_by_values or len(shown) == 1]
            for write in lineage.own_writes(read, register):
                may_join = write.sent.get("may_join") or lineage.lacks_proof_of_seeing(write, register, shown)
                for token in [] if may_join else seen_by(write, register):
                    if token in judged and not lineage.may_return(register, token, read.end, write):
                        yield f"{register} shows {token} on {_where(read)}, which was replaced by {write}"


def guards_hold(record: Record) -> Iterator[str]:
    lineage = Lineage(record)
    for register, writes in lineage.writes.items():
        first: dict[object, Event] = {}
        for write in writes:
            saw = seen_by(write, register)
            if write.sent.get("guarded") and write.ok and None not in saw:
                other = first.setdefault((write.replica, write.life, frozenset(saw)), write)
                if other is not write and not any(
                    lineage.may_return(register, it, write.end, other) for it in saw
                ):
                    yield f"two guarded writes replaced {saw} of {register}:\n      {other}\n      {write}"


def plain_writes_settle_nothing(record: Record) -> Iterator[str]:
    for write in of_kind(record, "write"):
        if write.ok and write.sent.get("plain_on_conflict"):
            yield f"a key in conflict took {write}"


def only_guards_and_conflicts_refuse_writes(record: Record) -> Iterator[str]:
    """The crews take these two refusals for races, so this asks whether the write could lose one."""
    for write in [it for it in of_kind(record, "write") if it.outcome == "declined"]:
        refusal = write.got.get("message", "").partition(":")[0]
        if refusal == "head_moved" and (write.sent.get("blind") or "attaches" in write.sent):
            yield f"a write with no guard was refused for one: {write}"
        saw_a_conflict = any(len(put["saw"]) > 1 for put in write.sent["puts"].values())
        if refusal == "conflict" and saw_a_conflict and not write.sent.get("plain_on_conflict"):
            yield f"a resolution was refused as a plain write: {write}"


def saves_are_whole(record: Record) -> Iterator[str]:
    for read in of_kind(record, "read", "checkpoint"):
        for register, states in read.got["mixed"].items():
            yield f"{register} mixes saves on {_where(read)}: {states}"


def nothing_is_lost(record: Record) -> Iterator[str]:
    lineage = Lineage(record)
    for checkpoint in lineage.checkpoints:
        time = checkpoint.start
        for register, writes in lineage.writes.items():
            shown, good = checkpoint.got["registers"].get(register, [None]), set[int]()
            for write in reversed(writes):
                is_due = (
                    write.end < time
                    and lineage.whereabouts.is_safe(write)
                    and lineage.must_show(write, register, time, True)
                )
                if is_due and not lineage.accounts_for(write, register, shown, time, good):
                    yield f"{register} has {shown} at {time:.2f}, and has lost {write}"
                    break


def nothing_comes_back(record: Record) -> Iterator[str]:
    lineage = Lineage(record)
    for checkpoint in lineage.checkpoints:
        time = checkpoint.start
        for register, writes in lineage.writes.items():
            shown = checkpoint.got["registers"].get(register, [None])
            for write in writes:
                if write.end > time or rides_along(checkpoint, register):
                    continue
                may_join = write.sent.get("may_join") or lineage.may_replace_nothing(write, time)
                may_join = may_join or lineage.lacks_proof_of_seeing(write, register, shown)
                gone = seen_by(write, register) if lineage.whereabouts.is_safe(write) and not may_join else []
                value = value_of(write, register)
                gone += [value] if value and lineage.is_withdrawn(write, time) else []
                for token in gone:
                    if token in shown and not lineage.may_return(register, token, time, write):
                        yield f"{register} has {token} at {time:.2f}, replaced by or withdrawn as {write}"


def mainline_keeps_its_commits(record: Record) -> Iterator[str]:
    checkpoints = of_kind(record, "checkpoint")
    for earlier, later in pairwise(checkpoints):
        if lost := set(earlier.got["commits"]) - set(later.got["commits"]):
            yield f"mainline lost {sorted(lost)[:3]} by {later.start:.2f}"
    news = [event for event in of_kind(record, "serve") if checkpoints and "commits" in event.got]
    for events in grouped(news, lambda event: (event.replica, event.life)).values():
        # A killed server's last lines can be read after the next server's first.
        for earlier, later in pairwise(sorted(events, key=lambda event: event.got["server"])):
            if later.got["commits"] < earlier.got["commits"]:
                yield f"a mainline of {earlier.got['commits']} commits gave way to {later}"


def current_means_current(record: Record) -> Iterator[str]:
    restores = [event for event in of_kind(record, "restore") if event.replica.startswith("depot")]
    checkpoints = of_kind(record, "checkpoint")
    for event in of_kind(record, "current"):
        asked, answered = event.got["during"]
        # A depot that is restored meanwhile still has all that had merged before its copy was made.
        restored_with = [
            max(
                (len(it.got["commits"]) for it in checkpoints if it.end < restore.got["copied_at"]), default=0
            )
            for restore in restores
            if asked < restore.start < answered
        ]
        if event.got["has"] < min([event.got["depots_had"], *restored_with]):
            yield f"a van was called current with fewer commits than every depot had: {event}"


def one_name_one_content(record: Record) -> Iterator[str]:
    """Covers tags, diffs, pages, histories, watches' copies, and all replicas at a checkpoint."""
    for name, events in grouped(of_kind(record, "content"), lambda event: event.got["name"]).items():
        if len({event.got["digest"] for event in events}) > 1:
            yield f"{name} differs: {[(event.got['by'], event.got['digest']) for event in events]}"
