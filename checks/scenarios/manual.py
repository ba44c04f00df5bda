"""What the manual says of guards, conditions and retention, a sentence at a time."""

import time
from collections.abc import Callable

from checks.harness.clients import CommandLine, Http
from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually
from checks.harness.values import as_lines


def _http_needs_the_token(stage: Stage, depot: Replica, van: Replica) -> None:
    claim, http = stage.record.claim, Http(depot)

    def outcome(method: str, token: str) -> str:
        path = "root" if method == "GET" else "commit"
        return http.request(method, path, {}, Authorization=token and f"Bearer {token}")[0]

    read_only, old = stage.secret(depot, "token", "--read-only").decode(), depot.token
    for token in ("", van.token, old[:-1]):
        claim("HTTP refuses a missing or wrong token", outcome("GET", token), equals="unauthorized")
    claim("a read-only token reads", outcome("GET", read_only), equals="ok")
    claim("a read-only token does not write", outcome("POST", read_only), equals="refused")
    depot.token = stage.secret(depot, "token", "--rotate").decode()
    for token in (old, read_only):
        claim("a rotated token is refused", outcome("GET", token), equals="unauthorized")
    files = [path for replica in (depot, van) for path in replica.directory.rglob("*") if path.is_file()]
    claim("files are private", [str(path) for path in files if path.stat().st_mode & 0o077], equals=[])


def _only_members_get_in(stage: Stage, depot: Replica, van: Replica) -> None:
    claim, address = stage.record.claim, f"127.0.0.1:{depot.port}"
    first, second = stage.replica("van-first"), stage.replica("van-second")
    invitation = stage.invite(depot, first)
    first.must("clone", address, "--invite", "-", data=invitation)
    claim(
        "an invitation works once",
        second.execute(["clone", address, "--invite", "-"], invitation)[0],
        equals="refused",
    )
    claim("a refused clone answers no reads", second.execute(["count"])[0], equals="not_found")
    claim(
        "another fleet is refused",
        stage.found("depot-foreign").execute(["sync", address])[0],
        equals="refused",
    )
    claim("a van cannot invite", van.execute(["invite", "van-9"])[0], equals="refused")
    claim("a van cannot revoke", van.execute(["revoke", first.name])[0], equals="refused")
    claim("a van cannot write to main", van.execute(["-b", "main", "put", "k", "v"])[0], equals="refused")
    theirs = van.execute(["-b", f"crew/{first.name}", "put", "k", "v"])[0]
    claim("a van cannot write to another's branch", theirs, among=["refused", "not_found"])
    depot.must("revoke", first.name)
    claim("a revoked van is refused", first.execute(["sync", address])[0], equals="refused")
    stage.sync(van, depot)
    van.serve()
    claim("the word spreads", first.execute(["sync", f"127.0.0.1:{van.port}"])[0], equals="refused")
    van.stop()


def _bad_input_changes_nothing(stage: Stage, _depot: Replica, van: Replica) -> None:
    claim, before = stage.record.claim, van.must("root")
    good = as_lines({"good": "good"}, 10)
    for bad in (b'{"key": "k", "vlaue": "v"}', b'{"key": "k"', as_lines({"k" * 1025: "long"}, 10)):
        claim("a bad row is refused", van.execute(["import", "-"], good + bad)[0], equals="invalid")
    claim("an empty file replaces nothing", van.execute(["import", "-", "--replace"])[0], equals="invalid")
    van.must("delete", "never-there")
    claim("refused imports, and deleting an absent key, change nothing", van.must("root"), equals=before)


def _conditions_see_new_conflicts(stage: Stage, depot: Replica, van: Replica) -> None:
    """A side that arrives between a read and its swap must not be dropped unseen."""
    rival = stage.join(depot, "van-rival")
    van.serve()
    for client in stage.clients(van):
        key = f"contested/{client.face}"
        for replica, stamp in ((rival, "a"), (van, "b")):
            CommandLine(replica).save({key: stamp})
        stage.sync(van, depot)
        read = client.get(key)
        for replica in (rival, van):
            stage.sync(replica, depot)
        stage.record.claim("both sides are kept", client.get(key).got["sides"], equals=["a", "b"])
        swap = client.swap(read, "c")
        stage.record.claim(
            f"a {client.face} swap over a side that it never saw", swap.outcome, equals="head_moved"
        )
        for replica in (van, rival):
            stage.sync(replica, depot)
    van.stop()


def _a_stamp_covers_conflicts(stage: Stage, depot: Replica, van: Replica) -> None:
    """Two vans each read their own side. The conflict leaves the root of one of them as it was."""
    claim, key = stage.record.claim, "stamped"
    vans = [van, stage.join(depot, "van-stamp")]
    stage.sync(van, depot)
    for replica, stamp in zip(vans, "ab", strict=True):
        CommandLine(replica).save({key: stamp})
    before = {replica: replica.must("root")[0] for replica in vans}
    for replica in vans * 2:
        stage.sync(replica, depot)
    now = van.must("root")[0]
    unmoved = [replica for replica in vans if before[replica]["root"] == now["root"]]
    claim("one van's root does not show the conflict", len(unmoved), equals=1)
    for replica in unmoved:
        for guard, outcome in (("stamp", "head_moved"), ("root", "conflict")):
            refusal = replica.execute(["delete", key, "--resolve", "--expect", before[replica][guard]])[0]
            claim(f"a {guard} from before the conflict is refused", refusal, equals=outcome)
    settled = van.execute(["delete", key, "--resolve", "--expect", now["stamp"]])[0]
    claim("the stamp of the sides that were read settles them", settled, equals="ok")
    stage.sync(van, depot)


def _an_unedited_export_changes_nothing(stage: Stage, depot: Replica, van: Replica) -> None:
    """The round trip of docs/manual/spreadsheets.md, in which only records that differ count as edits."""
    for replica, stamp in ((depot, "a"), (van, "b")):
        CommandLine(replica).save({"disputed": stamp})
    stage.sync(van, depot)
    path = str(stage.directory / "work.jsonl")
    for options in ([], ["--replace"]):
        van.execute(["export", "-o", path])
        van.must("import", path, *options)
        sides = CommandLine(van).get("disputed").got["sides"]
        stage.record.claim(
            f"the sides after importing an unedited export {options}", sides, equals=["a", "b"]
        )


def _collection_keeps_what_is_retained(stage: Stage, depot: Replica, van: Replica) -> None:
    client = CommandLine(van)
    # Review would hold these deletions whenever the new keys merged a step before them.
    depot.must("policy", "--hold-deletes", "5000")
    stage.load(van, "tagged/", 2000)
    van.must("tag", "kept")
    van.must("branch", "aside")
    tagged = van.must("export", "kept")
    client.save({f"tagged/{number:06}": None for number in range(2000)})
    stage.sync(van, depot)
    client.save({"once/unsent": "unsent"})
    for replica in (van, depot):
        stage.keep_least(replica)
        replica.run("gc")
    for revision in ("kept", "aside"):
        stage.record.claim(f"`gc` keeps {revision}", van.must("export", revision) == tagged, equals=True)
    stage.record.claim("a depot keeps every change", len(depot.must("history", "tagged/000007")), equals=2)


def _bundles_carry_a_sync_or_nothing(stage: Stage, depot: Replica, van: Replica) -> None:
    claim, out, back = stage.record.claim, stage.directory / "out.bundle", stage.directory / "back.bundle"
    stage.load(van, "once/bundled/", 300)
    van.must("bundle", "create", str(out))
    whole, before = out.read_bytes(), depot.must("root")
    spot = stage.random("bundle").randrange(len(whole))
    for bad in (whole[:-1], whole + b"x", whole[:spot] + bytes([whole[spot] ^ 1]) + whole[spot + 1 :]):
        claim(
            "an altered bundle is refused",
            depot.execute(["bundle", "apply", "-"], bad)[0],
            among=["invalid", "refused"],
        )
    claim("a refused bundle changes nothing", depot.must("root"), equals=before)
    for _ in range(2):
        depot.must("bundle", "apply", str(out))
    depot.must("bundle", "create", str(back), "--reply-to", str(out))
    van.must("bundle", "apply", str(back))
    claim("two bundles make a sync", van.must("root"), equals=depot.must("root"))


def _a_backup_is_one_moment(stage: Stage, depot: Replica, _van: Replica) -> None:
    """The rules see to it that the copies show whole saves."""
    http = Http(depot)

    def write() -> None:
        stamp = f"backup-{time.monotonic_ns()}"
        http.save({f"group/{depot.writer}/{number}": stamp for number in range(24)}, 400)

    write()
    stage.repeat(depot, write, 0.005)
    stage.repeat(depot, lambda: depot.run("gc"), 0.01)
    for number in range(5):
        backup = stage.replica(f"backup-{number}")
        depot.run("backup", str(backup.directory))
        stage.record.claim(
            "a backup has the saves", CommandLine(backup).scan("group/").got.get("count"), equals=24
        )
        backup.run("verify")
    stage.rest()


def _one_sync_carries_the_day(stage: Stage, depot: Replica, van: Replica) -> None:
    """It does so with `serve` running on the van too, and on a slower link."""
    link = stage.link(van, depot, 250_000, 0.1)
    van.peers = [link.address]
    van.serve()
    eventually(lambda: link.open > 0)
    for number in range(8):
        stage.load(van, f"once/{van.writer}/day-{number}/", 50)
        van.run("commit")
        time.sleep(0.06 * number)
        stage.sync(van, depot)
        CommandLine(depot).scan(f"once/{van.writer}/")
    van.stop()


def _a_busy_depot_shows_the_vans_work(stage: Stage, depot: Replica, van: Replica) -> None:
    """Its own unsealed saves must not hold `main` back."""
    http = Http(depot)
    stage.repeat(depot, lambda: http.save({"busy": str(time.monotonic_ns())}), 0.02)
    for number in range(12):
        stage.load(van, f"once/{van.writer}/busy-{number}/", 1)
        stage.sync(van, depot)
        http.scan(f"once/{van.writer}/busy")
        time.sleep(0.2)
    stage.rest()


CASES: list[Callable[[Stage, Replica, Replica], None]] = [
    _http_needs_the_token,
    _only_members_get_in,
    _bad_input_changes_nothing,
    _conditions_see_new_conflicts,
    _a_stamp_covers_conflicts,
    _an_unedited_export_changes_nothing,
    _collection_keeps_what_is_retained,
    _bundles_carry_a_sync_or_nothing,
    _a_backup_is_one_moment,
    _one_sync_carries_the_day,
    _a_busy_depot_shows_the_vans_work,
]


def run(stage: Stage) -> None:
    depot = stage.found()
    stage.load(depot, "once/base/", 500)
    depot.serve()
    van = stage.join(depot, "van-1")
    for case in CASES:
        case(stage, depot, van)
    depot.must("integrate")
    stage.sync(van, depot)
    stage.conclude([depot, van])
