"""Promises 1, 2 and 4 for a step of several blocks: it shows whole or not at all, and then it stays."""

from collections.abc import Iterator

from checks.harness.values import digest, expand
from checks.harness.waves import PREFIX, VALUE_SIZE
from checks.record import Event
from checks.rules.common import Record, grouped, of_kind


def _sightings(record: Record) -> Iterator[tuple[Event, int | None]]:
    """Each read of the range, with the number of the wave that it shows exactly, if any."""
    waves = [
        {key: stamp for key, stamp in save.sent["rows"].items() if stamp is not None}
        for save in of_kind(record, "save")
        if next(iter(save.sent["rows"]), "").startswith(PREFIX)
    ]
    digests = {
        digest({"key": key, "value": expand(stamp, VALUE_SIZE)} for key, stamp in wave.items()): number
        for number, wave in enumerate(waves)
    }
    for read in of_kind(record, "scan"):
        prefix = read.sent["prefix"]
        if read.ok and prefix == PREFIX:
            yield read, digests.get(read.got["digest"])
        elif read.ok and prefix.startswith(PREFIX):
            keys = [f"{prefix}{digit}" for digit in range(10)]
            parts = [{key: wave[key] for key in keys if key in wave} for wave in waves]
            yield read, parts.index(read.got["rows"]) if read.got["rows"] in parts else None


def no_read_shows_part_of_a_step(record: Record) -> Iterator[str]:
    versions: dict[str, tuple[int, Event]] = {}
    for read, wave in _sightings(record):
        if wave is None:
            yield f"no wave has these rows: {read}"
        elif (first := versions.setdefault(read.got["root"], (wave, read)))[0] != wave:
            yield f"one version has waves {first[0]} and {wave}:\n      {first[1]}\n      {read}"


def no_step_is_taken_back(record: Record) -> Iterator[str]:
    waves = {id(read): wave for read, wave in _sightings(record) if wave is not None}
    reads = (read for read in record if id(read) in waves)
    for seen in grouped(reads, lambda read: (read.replica, read.life, read.sent["branch"])).values():
        first_seen = {waves[id(read)]: read for read in sorted(seen, key=lambda read: -read.end)}
        for read in seen:
            for wave, earlier in first_seen.items():
                if wave > waves[id(read)] and earlier.end < read.start:
                    yield f"wave {wave} was taken back:\n      {earlier}\n      {read}"
