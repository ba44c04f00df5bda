"""Judges a record's state by what its crews meant. It knows each save by identity, and reads no stint."""

from checks.forks.rule import Commit, Commits, State


def faults(commits: Commits, undone: Commits, copied: Commits, state: State) -> set[str]:
    """`undone` has the commits whose merge was undone, and `copied` those of a raw copy's merges."""
    found = set()
    for field, sides in enumerate(state):
        owed, allowed, standing = _values(commits, undone, field)
        if owed - sides:
            found.add("a value is lost")
        if len(sides) == 1 and not sides <= allowed:
            found.add("a value came back")
        if len(sides) > 1 and not sides <= standing | _in_doubt(commits, undone | copied, field):
            found.add("a side has no cause")
    return found


def _in_doubt(commits: Commits, merges: Commits, field: int) -> set[str]:
    """What a copied, forked or undone commit wrote or replaced. Joins and put-backs write every field."""
    own = [it for it in commits if it.author == "van"]
    forked = {it for it in own for other in own if it not in other.seen | {other} and other not in it.seen}
    unsure = [it for it in commits if it.kind == "join" or it in forked | merges]
    saves = [save for it in unsure for save in it.saves if save.field == field]
    whole = {it.new[field] for it in unsure if it.kind in ("join", "back")}
    return whole | {it.value for save in saves for it in (save, *save.over)}


def _values(commits: Commits, undone: Commits, field: int) -> tuple[set[str], set[str], set[str]]:
    """Those that the field must show, those that it may show alone, and those that may be sides."""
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
    meant = {last[it] for it in perhaps}
    standing = meant - {save for it in surely if it.kind != "back" for save in last[it].over}
    return {it.value for it in owed}, {it.value for it in meant}, {it.value for it in standing}
