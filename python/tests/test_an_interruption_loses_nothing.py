"""A signal handler runs at each point where Python could run one, in turn."""

import _thread
import asyncio
import itertools
import signal
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from types import FrameType

import larchdb
import pytest
from larchdb import Branch, InvalidError, Moved, Replica, Watch


@contextmanager
def signalled(step: int, handler: Callable[[], object]) -> Iterator[list[int]]:
    """Python looks for signals as a function starts, and as a native one returns."""
    steps, ran = itertools.count(), []

    def profile(frame: FrameType, event: str, _: object) -> None:
        is_scaffolding = (
            frame.f_globals["__name__"] in ("contextlib", "typing") or frame.f_code.co_name == "signalled"
        )
        if event in ("call", "c_return") and not is_scaffolding and next(steps) == step:
            ran.append(step)
            handler()

    sys.setprofile(profile)
    try:
        yield ran
    finally:
        sys.setprofile(None)


def interrupt() -> None:
    raise KeyboardInterrupt


def move(main: Branch) -> None:
    with main.transaction() as entries:
        entries["to"] = entries.pop("from")


WRITES = {
    "transaction": move,
    "pop": lambda main: main.pop("from"),
    "setdefault": lambda main: main.setdefault("to", "1"),
    "update": lambda main: main.update((key, "2") for key in ("from", "to")),
}


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_a_write_is_whole_or_absent_and_the_next_goes_through(
    main: Branch, write: Callable[[Branch], object]
) -> None:
    before = main.replace({"from": "1"}).root
    write(main)
    after, outcomes = main.root, set()
    for step in itertools.count():
        main.replace({"from": "1"})
        with signalled(step, interrupt) as ran:
            try:
                write(main)
            except KeyboardInterrupt:
                # The traceback still holds every frame here.
                with main.transaction() as entries:
                    outcomes.add(entries.start.root)
        if not ran:
            break
    assert outcomes == {before, after}


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_a_handler_that_saves_does_so_or_is_refused(main: Branch, write: Callable[[Branch], object]) -> None:
    saved = []

    def save() -> None:
        with suppress(InvalidError):
            saved.append(main.put("state", "stopped"))

    for step in itertools.count():
        main.replace({"from": "1"})
        saved.clear()
        with signalled(step, save) as ran:
            write(main)
        assert ("state" in main) == bool(saved)
        if not ran:
            break
    assert step > 3


@pytest.mark.parametrize("resumes", [False, True])
@pytest.mark.parametrize(
    "take", [lambda watch: watch.wait(0), lambda watch: next(watch)], ids=["wait", "next"]
)
def test_a_watch_skips_no_move(main: Branch, resumes: bool, take: Callable[[Watch], Moved | None]) -> None:
    watch = main.watch()
    for step in itertools.count():
        main[str(step)] = "1"
        moved = None
        with signalled(step, interrupt) as ran, suppress(KeyboardInterrupt):
            moved = take(watch)
        if resumes:
            watch = main.watch(since=watch.cursor)
        moved = moved or watch.wait(0)
        assert moved and [change.key for change in moved.changes()] == [b"%d" % step]
        assert watch.cursor == moved.cursor
        if not ran:
            break
    assert step > 3


def test_a_real_signal_as_next_returns_leaves_the_move_to_come(main: Branch) -> None:
    watch = main.watch()
    main["a"] = "1"
    # Built-ins alone take the move and then send the signal, so Python first looks once they have returned.
    signals = map(_thread.interrupt_main, [signal.SIGUSR1])
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            next(zip(watch, signals, strict=False))
    finally:
        signal.signal(signal.SIGUSR1, before)
    moved = watch.wait(0)
    assert moved and [change.key for change in moved.changes()] == [b"a"]


def test_a_move_that_was_passed_over_or_read_does_not_come_again(main: Branch) -> None:
    watch = main.watch()
    main["a"] = "1"
    next(watch)
    assert watch.wait(0) is None
    main["b"] = "1"
    # The error drops the last reference to a snapshot that has been read.
    with pytest.raises(TypeError):
        sum(filter(len, [next(watch).new]))  # type: ignore[arg-type]
    assert watch.wait(0) is None


def test_an_iterator_never_passes_off_a_part_as_the_whole(main: Branch) -> None:
    old = main.snapshot()
    main.update(a="1", b="2")
    for step in itertools.count():
        changes = old.diff(main)
        with signalled(step, interrupt) as ran, suppress(KeyboardInterrupt):
            list(changes)
        if not ran:
            break
        with pytest.raises(InvalidError, match="cut this iterator short"):
            list(changes)
    assert step > 0


def test_threads_that_share_an_iterator_get_each_item_once(main: Branch) -> None:
    old = main.snapshot()
    main.update((f"{number:05}", "v") for number in range(20_000))
    changes = old.diff(main)

    def take(_: int) -> list[bytes]:
        keys = []
        while True:
            try:
                keys.append(next(changes).key)
            except StopIteration:
                return keys
            except InvalidError:
                continue

    with ThreadPoolExecutor(4) as threads:
        assert sorted(itertools.chain(*threads.map(take, range(4)))) == list(main)


def test_a_pools_thread_is_not_in_the_transaction_that_it_entered_for_a_task(
    depot: Replica, main: Branch
) -> None:
    async def both() -> None:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        block = main.transaction()
        await asyncio.to_thread(block.__enter__)
        await asyncio.to_thread(side.put, "k", "v")
        await asyncio.to_thread(block.__exit__, None, None, None)

    side = depot.create_branch("side")
    asyncio.run(both())
    assert side["k"] == b"v"


def test_but_any_thread_is_in_its_own_block(main: Branch, tmp_path: Path) -> None:
    def nest() -> None:
        with main.transaction():
            with other.transaction():
                pass
            main["k"] = "v"

    other = larchdb.init(tmp_path / "other").branch()
    with ThreadPoolExecutor(1) as thread, pytest.raises(InvalidError, match="in a transaction"):
        thread.submit(nest).result()


def test_two_handles_on_one_folder_are_one_replica(depot: Replica, main: Branch, tmp_path: Path) -> None:
    main["a"] = "1"
    commit = main.commit()
    main["b"] = "2"
    again = larchdb.open(depot.path)
    assert [change.key for change in again.snapshot(commit).diff(main)] == [b"b"]
    assert [change.key for change in main.diff(again.snapshot(commit))] == [b"b"]
    depot.rekey()
    assert list(main.diff(depot.snapshot())) == []
    with pytest.raises(InvalidError, match="one replica"):
        main.diff(larchdb.init(tmp_path / "other").snapshot())


@pytest.mark.parametrize("kind", ["scan", "keys", "values", "writes"])
def test_an_interrupted_iterator_is_whole_or_goes_on_failing(main: Branch, kind: str) -> None:
    for value in "123":
        main.update({"a": value, "c": value})
        main.commit("")
    with main.transaction() as entries:
        entries["b"] = "new"
        makers: dict[str, Callable[[], Iterator[object]]] = {
            "scan": entries.scan,
            "keys": lambda: iter(entries),
            "values": lambda: iter(entries.values()),
            "writes": lambda: entries.start.writes("a"),
        }
        for step in itertools.count():
            items, read = makers[kind](), list[object]()
            with suppress(KeyboardInterrupt), signalled(step, interrupt) as ran:
                read.extend(items)
            with suppress(InvalidError):
                read.extend(items)
                assert len(read) == 3
            if not ran:
                break


def test_a_signal_between_entering_and_the_block_frees_the_branch(main: Branch) -> None:
    transaction = main.transaction()
    with suppress(KeyboardInterrupt):
        # The steps of `with` on Python 3.14, spelt out for every version.
        _ = transaction.__exit__, transaction.__enter__(), signal.default_int_handler(signal.SIGINT, None)
    main["a"] = "1"
    assert main["a"] == b"1"


def test_entering_twice_leaves_the_first_block_open(main: Branch) -> None:
    with (transaction := main.transaction()) as entries:
        with pytest.raises(InvalidError), transaction:
            pass
        entries["a"] = "1"
    assert main["a"] == b"1"
