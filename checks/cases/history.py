"""Conflicts, proofs, taking work back, and what is retained."""

import json
import time

from checks.cases.scene import Case, Scene, one, outcome, put, sides, sync
from checks.harness.faults import wrong_clock
from checks.harness.replica import Replica

DATED_KEYS = ["a1", "a2", "b1", "b2", "b3"]


def _first_change(replica: Replica, since: str) -> dict[str, object]:
    watch = replica.spawn(replica.command("watch", "--since", since))
    assert watch.stdout
    line = watch.stdout.readline()
    replica.kill([watch] if line else [])
    return dict(json.loads(line)) if line else {"status": watch.wait()}


def conflicts(scene: Scene) -> None:
    claim, depot = scene.claim, scene.depot
    put(depot, k="A")
    vans, root, commits = scene.vans(3), one(depot, "root")["root"], []
    for van, value in zip(vans, "BCC", strict=True):
        put(van, k=value, j=van.name)
        commits.append(one(van, "commit")["commit"])
    van, names = vans[0], [van.name for van in vans]
    sync(depot, *vans, van)
    found, now = one(van, "conflicts", "--origins", "--prefix=k"), one(van, "root")
    claim("a conflict has its base", found["base"], equals={"value": "A"})
    claim(
        "equal writes make one side, which names their authors and commits",
        [[side["value"], side["authors"], sorted(side["commits"])] for side in found["sides"]],
        equals=[["B", names[:1], commits[:1]], ["C", names[1:], sorted(commits[1:])]],
    )
    proof = scene.folder / "proof"
    proof.write_bytes(scene.stage.output(van, "prove", "k"))
    proved = one(van, "check-proof", "k", proof, "--stamp", now["stamp"])
    claim("a proof shows the conflict", proved["conflict"], equals=True)
    claim("a false proof", outcome(van, "check-proof", "k", proof, "--root", root), equals="invalid")
    empty_bound = van.execute(["resolve", "--prefix=", "--provisional"])[1][0]
    claim("an empty bound needs --all", empty_bound.get("status"), among=[2, 4])
    settled = one(van, "resolve", "--prefix=k", "--provisional")
    claim("keeping the provisional value keeps the root", settled["root"], equals=now["root"])
    claim("a range settles no other key", len(sides(van, "j")), equals=3)
    claim("a watch reports it all the same", _first_change(van, now["stamp"]).get("resolved"), equals=True)
    van.must("resolve", "--all", "--author", names[1])
    claim("an author's side is kept", sides(van, "j"), equals=[names[1]])
    claim("another crew's branch", outcome(van, "-b", f"crew/{names[1]}", "put", "a", "b"), equals="refused")


def put_back(scene: Scene) -> None:
    put(scene.depot, k="A")
    careless, other = scene.vans(2)
    put(careless, k="typo")
    careless.must("commit")
    put(careless, k="A")
    put(other, k="B")
    sync(scene.depot, careless, other)
    scene.claim("a mistake that was put back conflicts with nobody", sides(scene.depot, "k"), equals=["B"])


def fields(scene: Scene) -> None:
    depot = scene.depot
    depot.must("settings", "--merge-fields", "true")
    put(depot, r='{"a":0,"b":0}', s='{"a":0}')
    first, second, third = scene.vans(3)
    put(first, r='{"a":1,"b":0}')
    first.must("delete", "s")
    put(second, r='{"a":2,"b":0}', s='{"a":0,"c":1}')
    put(third, r='{"a":0,"b":3}')
    sync(depot, first, second, third)
    both = ['{"a":1,"b":3}', '{"a":2,"b":3}']
    scene.claim("each side has the undisputed field", sides(depot, "r"), equals=both)
    scene.claim("a deletion conflicts with an edit", sides(depot, "s"), equals=[None, '{"a":0,"c":1}'])


def spellings(scene: Scene) -> None:
    depot = scene.depot
    depot.must("settings", "--merge-fields", "true")
    put(depot, r='{"a":1.10,"b":"é"}', s='{"a":9007199254740993,"b":0}')
    program, crew = scene.vans(2)
    sync(depot, program, crew)
    put(program, r='{"b": "\\u00e9", "a": 11e-1}', s='{"a":9007199254740992,"b":0}')
    put(crew, r='{"a":2,"b":"e"}', s='{"a":9007199254740993,"b":1}')
    sync(depot, program, crew)
    records = [json.loads(side or "null") for side in sides(depot, "r")]
    scene.claim("respelling edits nothing", records, equals=[{"a": 2, "b": "e"}])
    merged = '{"a":9007199254740992,"b":1}'
    scene.claim("rounding is an edit", sides(depot, "s"), equals=[merged])
    newest = depot.must("history", "s")[0]
    scene.claim("`history` gives what mainline held", newest["merged"]["value"], equals=merged)


def reverts(scene: Scene) -> None:
    depot = scene.depot
    put(depot, k="A")
    depot.must("branch", "aside")
    depot.must("-b", "aside", "put", "k", "B")
    commit = one(depot, "-b", "aside", "commit")["commit"]
    scene.claim("a commit that is not on the branch", outcome(depot, "revert", commit), equals="invalid")
    depot.must("merge", "aside")
    depot.must("revert", commit)
    withdrawal = one(depot, "log", "-n", 1)["commit"]
    scene.claim("reverting a revert", outcome(depot, "revert", withdrawal), equals="invalid")
    scene.claim("undoing a revert", outcome(depot, "undo"), equals="invalid")
    scene.claim("a withdrawal is final", sides(depot, "k"), equals=["A"])


def pages(scene: Scene) -> None:
    vans = scene.vans(2)
    for number in range(12):
        for van in vans:
            van.must("put", van.name, str(number))
            van.must("commit")
        if number % 5 == 0:
            sync(scene.depot, *vans)
    for replica in (scene.depot, *vans):
        paged: list[str] = []
        while page := replica.must("log", "-n", "3", *(["--after", paged[-1]] if paged else [])):
            paged += [row["commit"] for row in page]
        whole = [row["commit"] for row in replica.must("log", "-n", "1000")]
        scene.claim(f"the pages of {replica.name}'s log make the whole", paged, equals=whole)


def cursors(scene: Scene) -> None:
    depot = scene.found("depot-alone")
    put(depot, k="A")
    depot.must("integrate")
    stamp = one(depot, "root")["stamp"]
    put(depot, k="B")
    depot.must("integrate")
    depot.must("gc")
    scene.claim(
        "a retained mainline's cursor outlives `gc`", _first_change(depot, stamp).get("new"), equals="B"
    )
    scene.stage.keep_least(depot)
    depot.must("gc")
    scene.claim("it expires with that mainline", _first_change(depot, stamp), equals={"status": 12})


def retention(scene: Scene) -> None:
    if not wrong_clock("+0d"):
        return scene.skip("faketime is missing")
    depot, mainlines = scene.found("depot-alone"), []
    put(depot, k="0")
    depot.must("integrate")
    for value, (hours, evening) in enumerate([(1, "0"), (2, "0"), (25, "2"), (26, "2"), (49, "4")], 1):
        mainlines.append(one(depot, "status")["mainline"]["id"])
        depot.environment = wrong_clock(f"+{hours}h")
        put(depot, k=str(value))
        depot.must("integrate")
        depot.must("gc")
        scene.claim(
            f"the evening's value after {hours} hours", sides(depot, "k", "main@evening"), equals=[evening]
        )
    depot.environment = wrong_clock("+44d")
    depot.must("gc")
    kept = [sides(depot, "k", mainline)[0] for mainline in mainlines]
    scene.claim("mainlines stay for 45 days", kept, equals=list("01234"))
    depot.environment = wrong_clock("+50d")
    depot.must("gc")
    scene.claim("and then go", outcome(depot, "root", mainlines[0]), equals="not_found")
    scene.claim("but for the evening's", sides(depot, "k", "main@evening"), equals=["4"])


def _reads(depot: Replica, revision: str) -> list[object]:
    def rows(*arguments: str) -> list[object]:
        result, lines = depot.execute(arguments)
        members = ("key", "value", "conflict", "count", "old", "new")
        return [result] + [
            [[line.get(name) for name in members], [side.get("value") for side in line.get("sides", [])]]
            for line in lines
        ]

    commands = (["scan"], ["count"], ["conflicts"], ["diff", "start"])
    ranges = [rows(*command, revision, *span) for command in commands for span in (["--prefix=b"], [])]
    return [*(rows("get", key, revision) for key in DATED_KEYS), *ranges]


def dates(scene: Scene) -> None:
    """A depot that has dropped its earlier mainlines still reads each as it was."""
    depot, vans, chance = scene.depot, scene.vans(3), scene.chance
    depot.must("tag", "start")
    seen, commits = dict[str, list[object]](), list[str]()
    for day in range(10):
        if day == 5:
            depot.must("settings", "--merge-fields", "true")
        for van in vans:
            for key in chance.sample(DATED_KEYS, 2):
                record = json.dumps({field: chance.randrange(2) for field in "xyz"})
                van.must(*chance.choice([["delete", key], *[["put", key, record]] * 3]), "--resolve")
        if day % 3 == 2:
            depot.must("revert", commits.pop(chance.randrange(len(commits))))
        van = chance.choice(vans)
        put(van, **{f"day-{day}": "done"})
        commits.append(one(van, "commit")["commit"])
        sync(depot, chance.choice(vans), van)
        depot.must("integrate")
        now = int(time.time()) + 1
        seen[time.strftime("main@%Y-%m-%dT%H:%M:%SZ", time.gmtime(now))] = _reads(depot, "main")
        time.sleep(max(0.0, now + 1 - time.time()))
    scene.stage.keep_least(depot)
    for revision, reads in seen.items():
        depot.must("gc")
        differences = [
            pair for pair in zip(_reads(depot, revision), reads, strict=True) if pair[0] != pair[1]
        ]
        scene.claim(f"{revision} reads as it did then", differences, equals=[])


CASES: list[Case] = [dates, conflicts, put_back, fields, spellings, reverts, pages, cursors, retention]
