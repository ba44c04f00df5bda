"""Mappings of bytes that also take text, typed once for snapshots, branches and transactions."""

import json
from abc import abstractmethod
from collections.abc import ItemsView, Iterable, Iterator, KeysView, Mapping, MutableMapping, ValuesView
from contextlib import AbstractContextManager
from itertools import chain
from operator import itemgetter
from typing import TYPE_CHECKING, Any, Protocol, TypeAlias, TypeVar, overload, runtime_checkable

from .errors import ConflictError
from .records import Conflicted, Data

if TYPE_CHECKING:
    from .transaction import Transaction

T = TypeVar("T")
V_co = TypeVar("V_co", covariant=True)


@runtime_checkable
class Keyed(Protocol[V_co]):
    """What `dict.update` takes for a mapping."""

    def keys(self) -> Iterable[Data]: ...
    def __getitem__(self, key: Any, /) -> V_co: ...  # noqa: ANN401 (any kind of `Data`)


Entries: TypeAlias = Keyed[T] | Iterable[tuple[Data, T]]


def pairs(entries: Entries[T]) -> Iterable[tuple[Data, T]]:
    if isinstance(entries, Mapping):
        return entries.items()
    if isinstance(entries, Keyed):
        return ((key, entries[key]) for key in entries.keys())  # noqa: SIM118 (it need not be iterable)
    return entries


def updates(entries: Entries[Data], named: dict[str, Data]) -> Iterable[tuple[Data, Data]]:
    return chain(pairs(entries), named.items())


def to_json(record: object) -> str:
    """In the spelling that an import stores."""
    return json.dumps(record, ensure_ascii=False, allow_nan=False, sort_keys=True, separators=(",", ":"))


# Keys come out as bytes, but saying so here would make type checkers reject `"key" in branch`.
class Ordered(Mapping[Any, bytes]):
    """A mapping in the order of its keys' bytes."""

    __slots__ = ()

    @abstractmethod
    def _get(self, key: Data) -> bytes | None: ...

    @abstractmethod
    def scan(
        self,
        prefix: Data | None = None,
        *,
        start: Data | None = None,
        stop: Data | None = None,
        reverse: bool = False,
    ) -> Iterator[tuple[bytes, bytes]]:
        """The items whose keys begin with `prefix` and have `start <= key < stop`, where those are given."""

    def _keys(self, reverse: bool) -> Iterator[bytes]:
        return map(itemgetter(0), self.scan(reverse=reverse))

    def _values(self, reverse: bool) -> Iterator[bytes]:
        return map(itemgetter(1), self.scan(reverse=reverse))

    def __getitem__(self, key: Data) -> bytes:
        value = self._get(key)
        if value is None:
            raise KeyError(key)
        return value

    @overload
    def get(self, key: Data, /) -> bytes | None: ...
    @overload
    def get(self, key: Data, /, default: bytes | T) -> bytes | T: ...
    def get(self, key: Data, /, default: bytes | T | None = None) -> bytes | T | None:
        """The key's value, or `default` if it is absent."""
        value = self._get(key)
        return default if value is None else value

    def get_json(self, key: Data, default: object = None) -> Any:  # noqa: ANN401 (as `json.loads`)
        """The key's value read as JSON, or `default` if it is absent. A conflict raises `ConflictError`."""
        value = self._get(key)
        if isinstance(value, Conflicted):
            raise ConflictError(f"the key {key!r} is in conflict; `get` gives its sides")
        return default if value is None else json.loads(value)

    def __iter__(self) -> Iterator[bytes]:
        return self._keys(False)

    def __reversed__(self) -> Iterator[bytes]:
        return self._keys(True)

    def keys(self) -> "Keys":
        """A view of the keys. Each pass over it reads one version."""
        return Keys(self)

    def values(self) -> "Values":
        """A view of the values. Each pass over it reads one version."""
        return Values(self)

    def items(self) -> "Items":
        """A view of the items. Each pass over it reads one version."""
        return Items(self)


class Keys(KeysView[bytes]):
    _mapping: Ordered

    def __iter__(self) -> Iterator[bytes]:
        return self._mapping._keys(False)

    def __reversed__(self) -> Iterator[bytes]:
        return self._mapping._keys(True)


class Values(ValuesView[bytes]):
    _mapping: Ordered

    def __contains__(self, value: object) -> bool:
        return any(held == value for held in self)

    def __iter__(self) -> Iterator[bytes]:
        return self._mapping._values(False)

    def __reversed__(self) -> Iterator[bytes]:
        return self._mapping._values(True)


class Items(ItemsView[bytes, bytes]):
    _mapping: Ordered

    def __iter__(self) -> Iterator[tuple[bytes, bytes]]:
        return self._mapping.scan()

    def __reversed__(self) -> Iterator[tuple[bytes, bytes]]:
        return self._mapping.scan(reverse=True)


class Writable(Ordered, MutableMapping[Any, bytes]):
    """An ordered mapping whose methods that read and then write are atomic."""

    __slots__ = ()

    @abstractmethod
    def _atomically(self) -> AbstractContextManager["Transaction"]: ...

    @abstractmethod
    def __setitem__(self, key: Data, value: Data) -> None: ...

    def put_json(self, key: Data, record: object) -> None:
        """Sets the key to `record` as JSON."""
        self[key] = to_json(record)

    def __delitem__(self, key: Data) -> None:
        self.pop(key)

    @overload
    def pop(self, key: Data, /) -> bytes: ...
    @overload
    def pop(self, key: Data, /, default: bytes | T) -> bytes | T: ...
    def pop(self, key: Data, /, default: object = KeyError) -> object:
        """Deletes the key and returns its value. If it is absent, returns `default` or raises `KeyError`."""
        with self._atomically() as entries:
            value = entries[key] if default is KeyError else entries.get(key, default)
            entries.discard(key)
        return value

    def popitem(self) -> tuple[bytes, bytes]:
        """Deletes and returns the item with the greatest key."""
        with self._atomically() as entries:
            for key, value in entries.scan(reverse=True):
                entries.discard(key)
                return key, value
        raise KeyError("popitem(): there are no keys")

    def setdefault(self, key: Data, default: Data, /) -> bytes:
        """Sets the key if it is absent, and returns its value."""
        with self._atomically() as entries:
            if key not in entries:
                entries[key] = default
            return entries[key]
