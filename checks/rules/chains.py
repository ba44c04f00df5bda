"""Every read of an area has one right answer, which follows from what the crews saved and saw.

Each save in an area writes its id to its writer's *head* key there, and names that writer's previous save.
So the heads in a read tell which saves it has, and those give every other key and every conflict.
"""

from collections.abc import Iterator, Mapping
from functools import cache
from itertools import pairwise

from checks.record import Event
from checks.rules.common import Disks, Record, grouped, of_kind

Rows = Mapping[str, list[str | None]]


def head_key(area: str, writer: str) -> str:
    return f"{area}/day/head/{writer}"


def heads_in(rows: Rows) -> list[str]:
    return [side for key, sides in rows.items() if "/day/head/" in key for side in sides if side]


def is_shared(key: str) -> bool:
    return "/day/shared/" in key


def _where(read: Event) -> str:
    return f"{read.replica}.{read.life} at {read.start:.2f}, in {read.sent['at'] or 'its branch'}"


class Chains:
    def __init__(self, record: Record) -> None:
        saves = [it for it in of_kind(record, "chain save") if it.outcome != "declined"]
        self.saves = {str(save.sent["id"]): save for save in saves}
        self.reads = of_kind(record, "chain read")
        self.lost_a_depot = any(it.replica.startswith("depot") for it in of_kind(record, "restore"))
        self._rows_of = cache(self._rows_in_range)

    def chain(self, area: str, head: str | None) -> Iterator[str]:
        """A writer's saves in the area, from this one back to its first."""
        while head in self.saves and area in self.saves[head].sent["after"]:
            yield head
            head = self.saves[head].sent["after"][area]

    def shown_by(self, read: Event) -> set[str]:
        return {it for head in heads_in(read.got["rows"]) for it in self.chain(read.sent["area"], head)}

    def may_lack_proof(self, save: Event) -> bool:
        """If the depots lose a device's mainline, nothing proves what its saves had seen."""
        return self.lost_a_depot and save.replica.startswith("tablet")

    def replaced_through(self, absent: set[str], key: str, shown: set[str]) -> set[str]:
        """What these saves had replaced. A device's save may merge before one that it replaced."""
        earlier = {side for it in absent for side in self.saves[it].sent["replaces"][key]}
        return earlier | self.replaced_through(earlier - shown, key, shown) if earlier else earlier

    def due(self, read: Event) -> tuple[dict[str, set[str]], dict[str, set[str]]]:
        """The sides that each key in the read's range must have, and those that it may have."""
        must: dict[str, set[str]] = {}
        may: dict[str, set[str]] = {}
        last_saves: dict[str, str | None] = {}
        shown = self.shown_by(read)
        for name in sorted(shown, key=int):
            own, shared = self._rows_of(name, read.sent["prefix"])
            last_saves |= own
            save = self.saves[name]
            for key in shared:
                replaced = set(save.sent["replaces"][key])
                absent = {it for it in replaced if it not in shown and it in self.saves}
                beneath = self.replaced_through(absent, key, shown) if absent else absent
                must[key] = must.get(key, set()) - replaced - beneath | {name}
                may[key] = may.get(key, set()) - (set() if self.may_lack_proof(save) else replaced) | {name}
        for key, last in last_saves.items():
            must[key] = may[key] = {last} if last else set()
        return must, may

    def _rows_in_range(self, name: str, prefix: str) -> tuple[dict[str, str | None], list[str]]:
        """What a save left in the keys that only its writer has, and the shared keys that it wrote."""
        rows = {
            key: is_put for key, is_put in self.saves[name].sent["rows"].items() if key.startswith(prefix)
        }
        own = {key: name if is_put else None for key, is_put in rows.items() if not is_shared(key)}
        return own, [key for key in rows if is_shared(key)]


def reads_are_what_their_saves_made(record: Record) -> Iterator[str]:
    chains = Chains(record)
    for read in chains.reads:
        rows, (must, may) = read.got["rows"], chains.due(read)
        for key in sorted({*rows, *must}):
            is_guess = is_shared(key) and key in read.got["guesses"] and not read.sent["at"]
            if key.startswith(read.sent["prefix"]) and not is_guess:
                shown, due = set(rows.get(key, [])), must.get(key, set())
                if not due <= shown <= may.get(key, set()):
                    yield f"{key} has {shown or 'nothing'}, not {due or 'nothing'}, on {_where(read)}"
                    break


def reads_have_what_their_saves_replaced(record: Record) -> Iterator[str]:
    """Not all that they saw, since a served crew's saves are committed on the mainline that they began on."""
    chains = Chains(record)
    for read in chains.reads:
        area, shown = read.sent["area"], chains.shown_by(read)
        for save in map(chains.saves.__getitem__, shown):
            replaced = {it for key, sides in save.sent["replaces"].items() if key[0] == area for it in sides}
            if replaced - shown and not chains.may_lack_proof(save):
                yield f"{area} lacks {replaced - shown} on {_where(read)}, but has {save}"
                break


def reads_never_go_back(record: Record) -> Iterator[str]:
    """A replica keeps showing what it has shown, and its branch shows what it has confirmed."""
    chains = Chains(record)
    confirmed = grouped((it for it in chains.saves.values() if it.ok), lambda it: (it.replica, it.life))
    series = grouped(chains.reads, lambda it: (it.replica, it.life, it.sent["area"], it.sent["at"]))
    for (replica, life, area, at), reads in series.items():
        for read in [] if at else reads:
            own = [it for it in confirmed[replica, life] if it.end < read.start and area in it.sent["after"]]
            if own and str(own[-1].sent["id"]) not in chains.shown_by(read):
                yield f"{area} on {_where(read)} hides {own[-1]}"
        may_lose_its_mainline = chains.lost_a_depot and replica.startswith("tablet")
        for earlier, later in [] if may_lose_its_mainline else pairwise(reads):
            gone = chains.shown_by(earlier) - chains.shown_by(later)
            if gone and earlier.end < later.start:
                yield f"{area} no longer has {sorted(gone)[:5]} on {_where(later)}"


def current_replicas_have_what_the_depots_had(record: Record) -> Iterator[str]:
    chains = Chains(record)
    reads = grouped(chains.reads, lambda it: (it.replica, it.sent["area"]))
    depots = {replica for replica, _ in reads if replica.startswith("depot")}
    for wait in [] if chains.lost_a_depot else of_kind(record, "wait"):
        for area in [area for replica, area in reads if replica == wait.replica]:
            after = [it for it in reads[wait.replica, area] if it.start > wait.end and it.life == wait.life]
            if wait.ok and wait.sent["until"] == "current" and after:
                had = []
                for depot in depots:
                    before = [it for it in reads.get((depot, area), []) if it.end < wait.start]
                    had.append(chains.shown_by(before[-1]) if before else set())
                # A depot may not have committed its own saves yet, but then the others lack them.
                if missing := set.intersection(*had) - chains.shown_by(after[0]):
                    yield f"{area} lacks {sorted(missing)[:5]} on {_where(after[0])}, after {wait}"


def no_save_is_lost(record: Record) -> Iterator[str]:
    """Only a save that had neither been delivered nor seen in mainline may go with its disk."""
    chains, disks = Chains(record), Disks(record)
    waits = grouped((it for it in of_kind(record, "wait") if it.ok), lambda it: (it.replica, it.life))
    owed = {
        name
        for name, save in chains.saves.items()
        if save.ok
        and (disks.holds(save) or any(save.end < it.start for it in waits[save.replica, save.life]))
    }
    owed.update(*(chains.shown_by(read) for read in chains.reads if read.sent["at"]))
    for read in chains.reads:
        for name in sorted(owed - chains.shown_by(read), key=int) if read.sent["is_final"] else []:
            if read.sent["area"] in chains.saves[name].sent["after"]:
                yield f"{read.sent['area']} on {_where(read)} has lost {chains.saves[name]}"
                break


def history_has_every_save(record: Record) -> Iterator[str]:
    """The commits that wrote a head key list each of its saves once, in order."""
    chains = Chains(record)
    for event in of_kind(record, "chain history"):
        area, listed = event.got["area"], event.got["saves"]
        due = list(chains.chain(area, event.got["head"]))
        if listed != (due if event.got["is_whole"] else due[: len(listed)]):
            yield f"{event.got['key']} has the saves {listed[:40]} on {event.replica}, not {due[:40]}"
