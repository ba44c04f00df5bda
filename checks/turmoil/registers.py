"""The keys and values that crews write, and the registers in which the record speaks of them.

A register is a key, one field of a record where the fleet merges by field, or a group of keys that are always
saved together. Every value is unique, and is recorded by its hash, which is its token.
"""

import hashlib
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from functools import cache
from random import Random

from checks.harness.sides import States
from checks.record import Json

SHARED = [b"s/%02d" % number for number in range(40)]
SHARED += [b"s/\xff\x00\xfe", b"s/\x00", b"s/" + b"k" * 1022, b"s/\xc3\xa9 +%", b"s/\xff"]
RECORDS = [b"r/%02d" % number for number in range(12)]
GROUP_SIZES = {"g": 3, "bulk": 2500, "wipe": 1500}
FIELDS = ["properties.owner", "properties.site.use", "properties.site.zone", "plan.coordinates"]
"""Each merges by itself. So none is the record's outline, a change of which disputes the others."""
RECORD = (
    '{"type":"Feature","properties":{"owner":%s,"site":{"use":%s,"zone":%s}},'
    '"plan":{"type":"Polygon","coordinates":%s}}'
)

MARKS = {"photo": rb"^larch-attachment:\w+:\w+:(\d+)$", "plot": rb'"mark": ?"(\w+)"'}
"""Larch spells the values under these prefixes itself, so a unique part of each is its token."""

LOTS, FARMS = "lot/", "farm/"
"""These keys are split or joined, and are in no register."""

Tokens = dict[str, list[str | None]]


def token(data: bytes | None) -> str | None:
    return None if data is None else hashlib.blake2b(data, digest_size=7).hexdigest()


def name_of(key: bytes) -> str:
    return key.decode("latin1")[:40]


def _mark_in(value: bytes, pattern: bytes) -> str:
    found = re.search(pattern, value)
    return found[1].decode() if found else f"malformed {token(value)}"


def new_mark(chance: Random) -> str:
    return f"{chance.getrandbits(64):016x}"


def _ring(chance: Random, corners: int) -> str:
    x, y, digits = chance.uniform(-72, -70), chance.uniform(41, 43), chance.choice([6, 7, 13, 15])
    points = [
        f"[{x + chance.gauss(0, 0.001):.{digits}f},{y + chance.gauss(0, 0.001):.{digits}f}]"
        for _ in range(corners)
    ]
    return f"[[{','.join(points + points[:1])}]]"


def _parcel(chance: Random, mark: str) -> str:
    use = chance.choice(["orchard", "meadow", "barn", "Forêt", 'pond \\"east\\"'])
    area, zip_code = chance.uniform(0, 9e4), chance.randrange(2100, 2200)
    return (
        f'{{"type":"Feature","properties":{{"mark":"{mark}","use":"{use}","area":{area:.2f},"zip":"0{zip_code}"}},'
        f'"geometry":{{"type":"Polygon","coordinates":{_ring(chance, chance.choice([4, 5, 9, 30]))}}}}}'
    )


@cache
def _group_parcel(index: int) -> str:
    return _parcel(Random(index), "@")


def _fields(value: bytes) -> dict[str, str]:
    found = re.fullmatch(re.escape(RECORD).replace("%s", "(.*)"), value.decode(errors="replace"))
    texts = found.groups() if found else [f"malformed {token(value)}"] * len(FIELDS)
    return dict(zip(FIELDS, texts, strict=True))


class Registers:
    def __init__(self, by_field: bool) -> None:
        self.by_field = by_field

    def _whole(self, text: str) -> bytes:
        """Keeps JSON from being merged by field."""
        return (f"[{text}]" if self.by_field else text).encode()

    def _has_fields(self, key: bytes) -> bool:
        return self.by_field and key.startswith(b"r/")

    def group_value(self, mark: str, index: int) -> bytes:
        return self._whole(_group_parcel(index).replace("@", mark))

    def _large_value(self, chance: Random, old: bytes | None) -> bytes:
        mark, dice = new_mark(chance), chance.random()
        if old and len(old) > 1e5 and dice < 0.5:
            cut = chance.randrange(len(old))
            return old[:cut] + mark.encode() + old[cut + chance.randrange(9000) :]
        if dice < 0.8:
            return chance.randbytes(chance.randrange(1 << 20, 3 << 20))
        return self._whole(f'{{"m":"{mark}","c":{_ring(chance, 50_000)}}}')

    def _value(self, chance: Random, old: bytes | None) -> bytes:
        mark, dice = new_mark(chance), chance.random()
        if old and b'"mark":"' in old and dice < 0.5:
            return re.sub(rb'"mark":"\w+', b'"mark":"' + mark.encode(), old)
        if dice < 0.65:
            return self._whole(_parcel(chance, mark))
        if dice < 0.75:
            return f"POLYGON(({chance.random()} {chance.random()}, 1.50 -0.0, 1e3 007)) {mark}".encode()
        return chance.randbytes(chance.choice([8, 100, 2040, 4090, 4100, 9000, 20_000]) + chance.randrange(8))

    @staticmethod
    def _record(chance: Random, sides: list[bytes | None]) -> bytes:
        """Gives one field a new value, and every field that is in dispute."""
        shown = [_fields(side) for side in sides if side]
        fields, chosen = dict(shown[-1]) if shown else {}, chance.choice(FIELDS)
        for field in FIELDS:
            if field == chosen or len({side[field] for side in shown}) != 1:
                is_shape = field.startswith("plan")
                fields[field] = (
                    _ring(chance, chance.choice([4, 200])) if is_shape else f'"{new_mark(chance)}"'
                )
        return (RECORD % tuple(fields[field] for field in FIELDS)).encode()

    def plan(
        self, chance: Random, states: States, may_delete: bool = True
    ) -> tuple[dict[bytes, bytes | None], Json]:
        """Chooses an edit for each key, and gives the edits with what they put in each register."""
        edits: dict[bytes, bytes | None] = {}
        for key, sides in states.items():
            if self._has_fields(key):
                edits[key] = self._record(chance, sides)
            elif may_delete and sides != [None] and key[:2] in (b"s/", b"o/") and chance.random() < 0.12:
                edits[key] = None
            else:
                edits[key] = (self._large_value if key.startswith(b"large/") else self._value)(
                    chance, sides[-1]
                )
        old, new = self.read(states)[0], self.read({key: [value] for key, value in edits.items()})[0]
        return edits, {
            name: {"value": new[name][0], "saw": old[name]} for name in new if new[name] != old[name]
        }

    def _mark_of(self, side: bytes | None, index: int) -> str | None:
        if side is None:
            return None
        mark = side.partition(b'"mark":"')[2][:16].decode("latin1")
        return mark if side == self.group_value(mark, index) else "altered"

    def holding(self, keys: Iterable[bytes]) -> list[str]:
        return sorted(self.read({key: [None] for key in keys})[0])

    def read(self, states: States) -> tuple[Tokens, Json]:
        """Turns keys' sides into registers' tokens. Also gives the groups whose keys disagree."""
        registers: Tokens = {}
        groups: dict[str, list[list[str | None]]] = defaultdict(list)
        for key, sides in states.items():
            name = name_of(key)
            if name.split("/")[0] in GROUP_SIZES:
                group, index = name.rsplit("/", 1)
                groups[group].append(sorted((self._mark_of(side, int(index)) for side in sides), key=str))
            elif self._has_fields(key):
                for field in FIELDS:
                    tokens = (token(side and _fields(side)[field].encode()) for side in sides)
                    registers[f"{name}#{field}"] = list(dict.fromkeys(tokens))
            elif pattern := MARKS.get(name.split("/")[0]):
                registers[name] = [None if side is None else _mark_in(side, pattern) for side in sides]
            elif not name.startswith((LOTS, FARMS)):
                registers[name] = [token(side) for side in sides]
        mixed = {}
        for group, found in groups.items():
            if len(found) < GROUP_SIZES[group.split("/")[0]]:
                found.append([None])
            registers[group] = found[0]
            if any(state != found[0] for state in found):
                mixed[group] = Counter(map(str, found))
        return registers, mixed
