"""What review, attachments and splits promise, in the record of a turmoil."""

from collections.abc import Iterator
from math import inf

from checks.record import Event, Json
from checks.rules.common import Record, grouped, of_kind
from checks.rules.lineage import Lineage, possible
from checks.rules.whereabouts import Whereabouts, is_on_same_disk

PIECES_OF_A_SPLIT = 2


def _districts(wipe: Event) -> Json:
    return {name: put for name, put in wipe.sent["puts"].items() if "/beneath/" not in name}


def wipes_wait_for_a_decision(record: Record) -> Iterator[str]:
    """A wipe's `witness` is a key that it saved too. An `accept` or a rejection `decides` on witnesses."""
    wipes = [write for write in possible(record, "write") if "witness" in write.sent]
    decisions = [it for it in possible(record, "accept", "withdraw") if "decides" in it.sent]
    reads = [it for it in of_kind(record, "read", "checkpoint") if it.sent.get("at", "main") == "main"]
    for wipe in wipes:
        witness = wipe.sent["witness"]
        # Once another wipe of the same values has been let in, this one deletes nothing.
        twins = {it.sent["witness"] for it in wipes if _districts(it) == _districts(wipe)}
        decided = min(
            (
                it.start
                for it in decisions
                if set(it.sent["decides"]) & (twins if it.kind == "accept" else {witness})
            ),
            default=inf,
        )
        for read in [it for it in reads if it.end < decided and witness in it.got["registers"]][:1]:
            yield f"{witness} is in {read.replica}'s mainline at {read.start:.2f}, with no decision on {wipe}"


def attachments_read_as_they_were_attached(record: Record) -> Iterator[str]:
    digests = {
        it.sent["attaches"]: it.sent["digest"] for it in possible(record, "write") if "digest" in it.sent
    }
    for fetch in of_kind(record, "fetch"):
        if fetch.got["answer"] == "ok" and fetch.got["digest"] != digests.get(fetch.sent["key"]):
            yield f"{fetch.sent['key']} has bytes that nobody attached, in {fetch}"


def attachments_last_until_they_are_purged(record: Record) -> Iterator[str]:
    """A fetch that `is_last_word` is a depot's, in a fleet that has healed.

    Any other may find the file out of reach. It may call it absent only if the key has yet to come.
    """
    whereabouts = Whereabouts(record)
    attached = {it.sent["attaches"]: it for it in possible(record, "write") if "attaches" in it.sent}
    purges = grouped(possible(record, "purge"), lambda event: event.sent["key"])
    for fetch in of_kind(record, "fetch"):
        key, is_last_word = fetch.sent["key"], fetch.sent["is_last_word"]
        if fetch.got["answer"] == "ok":
            for purge in purges[key]:
                is_known = is_on_same_disk(purge, fetch) or (is_last_word and whereabouts.is_safe(purge))
                if purge.ok and purge.end < fetch.start and is_known:
                    yield f"{key} was purged at {purge.end:.2f}, and is read by {fetch}"
        elif key in attached and not any(purge.start < fetch.end for purge in purges[key]):
            attach = attached[key]
            has_the_key = whereabouts.surely_had(fetch, attach)
            is_called_absent = fetch.got["answer"] == "not_found" and (
                has_the_key or "has no key" not in fetch.got["message"]
            )
            if whereabouts.is_safe(attach) and (is_last_word or is_called_absent):
                yield f"{key} was never purged, and is missing in {fetch}"


def only_a_revoked_key_is_refused_an_attachment(record: Record) -> Iterator[str]:
    """A `rekey` revokes the old key a moment before the new one is in place."""
    whereabouts = Whereabouts(record)
    revocations = [it for it in of_kind(record, "fault") if it.got["fault"] in ("revoke", "rekey")]
    for fetch in [it for it in of_kind(record, "fetch") if it.got["answer"] == "refused"]:
        if not any(
            it.replica == fetch.replica and it.start < fetch.end < whereabouts.checkpoint_after(it.start)
            for it in revocations
        ):
            yield f"{fetch.replica} was a member, and was refused in {fetch}"


def land_is_covered_once(record: Record) -> Iterator[str]:
    """Unless a lot is in conflict, it is there whole, or as all the pieces of just one split.

    While one of several choices is pending on a van, its branch may mark the lot provisional instead.
    """
    choices = grouped(possible(record, "choice"), lambda event: event.sent["lot"])
    splits = {(it.sent["lot"], it.sent["mark"]): it.start for it in possible(record, "split")}
    lineage = Lineage(record)
    for survey in of_kind(record, "survey"):
        # A choice that is written off deletes no pieces, though a later one may settle the lineage.
        may_lack_a_choice = lineage.may_lack_written_off_work(survey)
        for name, lot in survey.got["lots"].items():
            is_made = all(splits.get((name, mark), inf) < survey.end for mark in lot["pieces"])
            is_covered = list(lot["pieces"].values()) == ([] if lot["whole"] else [PIECES_OF_A_SPLIT])
            if not (is_made and (is_covered or lot["disputed"] or may_lack_a_choice)):
                has_rivals = is_made and "is_a_guess" in lot and len(choices[name]) > 1
                if not (has_rivals and any(lineage.may_be_pending(it, survey) for it in choices[name])):
                    yield f"{name} is {lot} on {survey.replica} at {survey.start:.2f}"


def splits_stand_until_a_crew_chooses(record: Record) -> Iterator[str]:
    whereabouts = Whereabouts(record)
    choices = grouped(possible(record, "choice"), lambda event: event.sent["lot"])
    for survey in [it for it in of_kind(record, "survey") if it.sent["is_last_word"]]:
        for split in of_kind(record, "split"):
            name, mark = split.sent["lot"], split.sent["mark"]
            is_overruled = any(it.start < survey.end and mark in it.sent["against"] for it in choices[name])
            is_due = split.end < survey.start and whereabouts.is_safe(split) and not is_overruled
            if is_due and mark not in survey.got["lots"][name]["pieces"]:
                yield f"{name} is {survey.got['lots'][name]} at {survey.start:.2f}, and has lost {split}"
