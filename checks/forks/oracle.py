"""Judges a record's state by what its crews meant. It knows each save by identity, and reads no stint."""

from checks.forks.rule import Commit, Commits, State


def faults(commits: Commits, undone: Commits, state: State) -> set[str]:
    """`undone` has the commits whose merge their crew has undone."""
    found = set()
    for field, sides in enumerate(state):
        owed, allowed = _values(commits, undone, field)
        if owed - sides:
            found.add("a value is lost")
        if len(sides) == 1 and not sides <= allowed:
            found.add("a value came back")
    return found


def _values(commits: Commits, undone: Commits, field: int) -> tuple[set[str], set[str]]:
    """Those that the field must show, and those that it may show with no conflict."""
    saves = {it: [save for save in it.saves if save.field == field] for it in commits}
    last = {it: own[-1] for it, own in saves.items() if own and it.old[field] != set(own[-1].value)}
    # The commits whose last save is still meant.
    surely, perhaps = set[Commit](), set[Commit]()
    for commit in sorted(last, key=lambda it: -last[it].time):
        holders = {it for it in commits if last[commit] in saves[it]}
        # Whoever had seen two twins and withdrew one has chosen the other. A put-back is final.
        refused = {target for it in commits if commit in it.seen for target in it.targets}
        takers = [
            it
            for it in commits
            if commit.kind != "back"
            if commit in it.targets or (it.targets & holders and commit not in it.seen)
        ]
        if commit not in undone and all(last.get(it) is last[commit] for it in holders - refused):
            if not any(it.kind == "withdraw" or it in surely for it in takers):
                perhaps.add(commit)
            if not any(it not in last or it in perhaps for it in takers):
                surely.add(commit)
    put_backs = {save for it, save in last.items() if it.kind == "back"}
    replaced = {save for it in perhaps if it.kind != "back" for save in last[it].over}
    owed = {last[it] for it in surely} - put_backs - replaced
    return {save.value for save in owed}, {last[it].value for it in perhaps}
