"""The end of a round: the servers bring all to one mainline, and all that it holds is recorded."""

import re
import shutil
import time
from collections.abc import Sequence
from random import Random

from checks.harness.replica import PATIENCE, Replica
from checks.harness.sides import ByHttp, States, as_file, command, encoded, key_of, member
from checks.record import Json
from checks.turmoil.features.feature import Feature
from checks.turmoil.fleet import Fleet
from checks.turmoil.operator import Operator
from checks.turmoil.registers import RECORDS, SHARED, token

SECONDS_BEFORE_ACCEPTING = 10
SECONDS_BEFORE_REKEYING = 15
SECONDS_BEFORE_WRITING_OFF = 70
MERGED_ELSEWHERE = r"later work by (\S+) with .*? Then `larch accept ([0-9a-f-]+)`"


def agree(statuses: dict[Replica, Json]) -> bool:
    """A device hears of no mainline that changes only other keys, so its id may be an older one."""
    origins = {status["mainline"]["origin"] for it, status in statuses.items() if it.is_whole}
    has_pending = any(it["branch"]["origin"] != it["mainline"]["origin"] for it in statuses.values())
    waits = any(status["inbox"] or status["waiting"] for it, status in statuses.items() if it.is_depot)
    return len(origins) == 1 and not has_pending and not waits


def _barred(status: Json) -> list[str]:
    return re.findall(r"larch accept ([0-9a-f-]+)", " ".join(status["warnings"]))


def _accept(fleet: Fleet, depot: Replica) -> None:
    status = depot.must("status")[0]
    past_a_revocation = {
        commit: author for author, commit in re.findall(MERGED_ELSEWHERE, " ".join(status["warnings"]))
    }
    for commit in _barred(status):
        depot.must("accept", commit)
        if author := past_a_revocation.get(commit):
            what = f"{commit} is said to have got past a revocation only if an operator revoked {author}"
            revoked = [it.name for it, post in fleet.posts.items() if post.was_revoked]
            fleet.record.claim(what, author, among=revoked)
            continue
        fleet.record.claim(
            f"{commit} is barred only after a lost disk, since a rekey takes a member's work along",
            fleet.has_lost_a_disk,
            equals=True,
        )


def _accept_what_new_keys_brought_back(fleet: Fleet, depot: Replica) -> None:
    """A revoked key's commit is held if it was written off. These crews had no thief."""
    for row in depot.must("held") if fleet.written_off else []:
        if row["commit"] in fleet.written_off:
            depot.must("accept", row["commit"])


def _write_off_what_is_lost(operator: Operator, depot: Replica, status: Json, lost: set[str]) -> None:
    for commit in {commit for waiting in status["waiting"] for commit in waiting["missing"]} - lost:
        lost.add(commit)
        crews = operator.fleet.vans + operator.fleet.devices
        holders = [it.name for it in crews if it.execute(["show", commit])[0] == "ok"]
        operator.fleet.record.claim(
            f"no van holds {commit}, for which {depot.name} waits", holders, equals=[]
        )
    operator.write_off_at(depot, "missing")


def _converge(operator: Operator, features: Sequence[Feature]) -> bool:
    """The only help is what the manual prescribes for a lost disk or a replaced key."""
    fleet, began, rekeyed = operator.fleet, time.monotonic(), set[Replica]()
    lost = set[str]()
    for replica in fleet.members:
        replica.serve()
        replica.must("resume")
        replica.must("commit")
    while True:
        for feature in features:
            feature.settle()
        statuses = {replica: replica.must("status")[0] for replica in fleet.members}
        waited = time.monotonic() - began
        is_barred = any(_barred(statuses[depot]) for depot in fleet.depots)
        if agree(statuses) and not is_barred and all(feature.has_settled() for feature in features):
            fleet.record.note("figure", text=f"one mainline {waited:.0f} s after the last fault")
            return True
        if waited > PATIENCE:
            for replica, status in statuses.items():
                fleet.record.note("standing", replica.name, replica.life, status=status)
            apart = {
                it.name: [status["mainline"]["id"][:8], *status["warnings"]]
                for it, status in statuses.items()
            }
            fleet.record.claim("the servers bring all to one mainline", apart, equals=None)
            return False
        for replica, status in statuses.items():
            if replica.is_depot and waited > SECONDS_BEFORE_ACCEPTING:
                _accept(fleet, replica)
                _accept_what_new_keys_brought_back(fleet, replica)
            if replica.is_depot and waited > SECONDS_BEFORE_WRITING_OFF and fleet.has_lost_a_disk:
                _write_off_what_is_lost(operator, replica, status, lost)
            # Its depot forgot it in a restore, and then changed keys.
            is_forgotten = fleet.plot.restores_all_depots and not replica.is_depot and status["shut_out"]
            if is_forgotten and waited > SECONDS_BEFORE_REKEYING and replica not in rekeyed:
                operator.rekey(replica)
                rekeyed.add(replica)
        time.sleep(1)


def _compare_histories(fleet: Fleet, key: bytes) -> None:
    name = f"history of {key!r} at {fleet.record.now()}"
    for depot in fleet.depots:
        rows = depot.must("history", "--base64", "-n", "1000000", "--", encoded(key))
        writes = {row["commit"]: (row["author"], member(row, "old"), member(row, "new")) for row in rows}
        fleet.content(name, depot.name, writes)


def _read_the_write_off_tags(fleet: Fleet, replica: Replica) -> None:
    tags = [row["tag"] for row in replica.must("tag") if row["tag"].startswith("before-write-off-")]
    versions = [fleet.registers.read(ByHttp(replica).scan(b"", tag).states)[0] for tag in tags]
    fleet.record.note("write-off tags", replica.name, replica.life, versions=versions)


def _read_the_footings(fleet: Fleet, log: list[Json]) -> None:
    """Records what each commit wrote that a depot let merge without its device's mainline."""
    footings = (re.fullmatch(r"Let (\S+) merge, whose mainline is lost", row["message"]) for row in log)
    for commit in sorted({it[1] for it in footings if it}):
        if any(row["commit"].startswith(commit) for row in log):
            head, *changes = fleet.depots[0].must("show", commit)
            written = fleet.registers.holding(map(key_of, changes))
            fleet.record.note("footing", head["author"], commit=commit, registers=written)


def _compare_with_a_fresh_import(fleet: Fleet, states: States, chance: Random) -> None:
    fresh, keys = (
        fleet.stage.found(f"depot-fresh-{next(fleet.numbers)}"),
        chance.sample(list(states), len(states)),
    )
    for half in (keys[::2], keys[1::2]):
        command(fresh, "import", "-", "--format=jsonl", data=as_file({key: states[key][-1] for key in half}))
    roots = [replica.must("root")[0]["root"] for replica in (fresh, fleet.depots[0])]
    fleet.record.claim("a shuffled import has the fleet's root", roots[0], equals=roots[1])
    shutil.rmtree(fresh.directory)


def read_the_logs(fleet: Fleet) -> None:
    for replica in fleet.members:
        signs = ["panicked"] if replica.life else ["panicked", "this replica is a copy"]
        lines = [
            it for it in replica.log.read_text(errors="replace").splitlines() if any(map(it.count, signs))
        ]
        fleet.record.claim(f"{replica.name} logs no panic, and no restore that never was", lines, equals=[])


def reach_checkpoint(operator: Operator, features: Sequence[Feature]) -> bool:
    fleet, chance = operator.fleet, operator.chance
    read_the_logs(fleet)
    if not _converge(operator, features):
        return False
    for feature in features:
        feature.inspect()
    with fleet.record.timing(fleet.depots[0].event("checkpoint", "http")) as event:
        for replica in fleet.replicas:
            view = ByHttp(replica).scan(b"")
            ending = {view.stamp: token(repr(view.states).encode())}
            fleet.content(f"the checkpoint at {event.start}", replica.name, ending)
            replica.run("verify")
            _read_the_write_off_tags(fleet, replica)
        registers, mixed = fleet.registers.read(view.states)
        log = fleet.depots[0].must("log", "-n", "1000000")
        event.got = {"registers": registers, "mixed": mixed, "commits": [row["commit"] for row in log]}
    _read_the_footings(fleet, log)
    if view.states:
        for key in chance.choices(list(view.states), k=5) + SHARED[:15:7] + RECORDS[:1]:
            _compare_histories(fleet, key)
        _compare_with_a_fresh_import(fleet, view.states, chance)
    return True
