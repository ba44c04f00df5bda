import random
from collections.abc import Iterator

import larchdb
import pytest
from larchdb import MAX_KEY, Branch, InvalidError, Replica, Transaction


def random_key(chance: random.Random) -> bytes:
    return bytes(chance.choices(b"\0a\xff", k=chance.randrange(5)))


def step(chance: random.Random, real: Branch | Transaction, model: dict[bytes, bytes]) -> None:
    key, value = random_key(chance), chance.randbytes(chance.randrange(3))
    match chance.choices(["set", "update", "pop", "popitem", "setdefault", "clear"], [9, 3, 9, 2, 3, 1])[0]:
        case "set":
            real[key] = model[key] = value
        case "update":
            many = [(random_key(chance), chance.randbytes(2)) for _ in range(30)]
            real.update(many)
            model.update(many)
        case "pop":
            assert real.pop(key, None) == model.pop(key, None)
        case "popitem" if model:
            assert real.popitem() == (max(model), model.pop(max(model)))
        case "setdefault":
            assert real.setdefault(key, value) == model.setdefault(key, value)
        case "clear":
            real.clear()
            model.clear()
    assert (len(real), key in real, real.get(key)) == (len(model), key in model, model.get(key))
    assert list(real.items()) == sorted(model.items())
    assert list(reversed(real)) == sorted(model, reverse=True)
    assert list(real.values()) == [model[key] for key in sorted(model)]
    prefix, start, stop = key[:1], random_key(chance), random_key(chance)
    inside = [
        item for item in sorted(model.items()) if item[0].startswith(prefix) and start <= item[0] < stop
    ]
    assert list(real.scan(prefix, start=start, stop=stop, reverse=True)) == inside[::-1]
    if isinstance(real, Branch):
        assert real.count(prefix, start=start, stop=stop) == len(inside)


def test_branches_and_transactions_agree_with_a_dict(main: Branch) -> None:
    chance, model = random.Random(1), dict[bytes, bytes]()
    for _ in range(40):
        for _ in range(8):
            step(chance, main, model)
        with main.transaction() as entries:
            for _ in range(8):
                step(chance, entries, model)
        assert main == model


def test_text_is_stored_as_utf8(main: Branch) -> None:
    main["é"] = "ü"
    main.update({b"b": bytearray(b"2")}, c=memoryview(b"3"))
    assert dict(main.items()) == {"é".encode(): "ü".encode(), b"b": b"2", b"c": b"3"}


def test_absent_keys_raise_key_error(main: Branch) -> None:
    for absent in (main.__getitem__, main.__delitem__, main.pop, lambda _: main.popitem()):
        with pytest.raises(KeyError):
            absent("nothing")


def test_a_loop_reads_one_version_while_it_writes(main: Branch) -> None:
    keys = [b"%05d" % number for number in range(3000)]
    main.update((key, key) for key in reversed(keys))
    seen: list[bytes] = []
    for key in main:
        if not seen:
            main.clear()
        seen.append(key)
    assert (seen, len(main)) == (keys, 0)
    assert len(main.undo()) == 3000


def test_a_failed_update_saves_nothing(main: Branch) -> None:
    def failing() -> Iterator[tuple[str, str]]:
        yield from ((str(number), "value") for number in range(10_000))
        raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        main.update(failing())
    with pytest.raises(InvalidError):
        main.update({"a": "1", "k" * (MAX_KEY + 1): "2"})
    for wrong in (None, 7, [1]):
        with pytest.raises(TypeError, match="str or bytes"):
            main.update({"a": "1", "b": wrong})  # type: ignore[arg-type]
    assert not main


def test_versions_of_different_replicas_are_not_mixed(depot: Replica, main: Branch) -> None:
    other = larchdb.init(depot.path.parent / "other").branch()
    with pytest.raises(InvalidError):
        main.diff(other)
    with pytest.raises(InvalidError):
        main.merge(other)
