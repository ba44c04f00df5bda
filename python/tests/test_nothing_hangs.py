"""Ctrl-C, fork and exit, each in a process of its own."""

import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import pytest
from larchdb import Branch, Replica

START = "import larchdb, os, socket, sys; db = larchdb.open(sys.argv[1]); main = db.branch()\n"

INTERRUPTED = """
import signal
signal.signal(signal.SIGALRM, signal.default_int_handler)
silent = socket.create_server(("127.0.0.1", 0))
try:
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    {wait}
except KeyboardInterrupt:
    print("interrupted", flush=True)
input()
main["after"] = "1"
"""

FORKED = """
main.update((str(number), "value" * 40) for number in range(20_000))
snapshot, items = main.snapshot(), main.scan()
with db.serve("127.0.0.1:0") as server, main.transaction() as entries:
    entries["parent"] = "1"
    if os.fork() == 0:
        for use in (main.log, snapshot.log, items.__next__, server.stop, lambda: larchdb.open(db.path)):
            try:
                use()
            except larchdb.ForkError:
                print("refused", flush=True)
        snapshot = items = main = db = None
        os._exit(0)
    os.wait()
main.clear()
db.gc()
print(len(list(items)), db.verify().damaged)
"""

# The daemon wants the GIL back once the exit is under way, while it is inside a native call.
EXITING = """
import gc, itertools, operator, queue, threading, time
main_is_busy, inside, exiting = threading.Lock(), queue.SimpleQueue(), threading.Event()
def wait(*_):
    inside.put(None)
    exiting.wait()
def readings():
    yield "k", "v"
    wait()
class Last:
    def __del__(self, wake=exiting.set, sleep=time.sleep):
        wake()
        sleep(0.2)
class Slow(str):
    __del__ = wait
def collected():
    # Each item is a tuple that native code makes, and making one can start the cycle collector.
    gc.disable()
    steps = itertools.chain(iter(gc.enable, None), main.scan())
    cycle = [Slow()]
    cycle.append(cycle)
    del cycle
    spare_tuples = [(number, number) for number in range(5000)]
    gc.set_threshold(1)
    next(steps)
main["before"] = "1"
larchdb.records.Commit.__new__ = wait
sys.modules["last"] = Last()
main_is_busy.acquire()
threading.Thread(target=lambda: main_is_busy.acquire() and {work}, daemon=True).start()
# No bytecode runs between these two calls, so the collector cannot run a `__del__` on this thread.
list(map(operator.call, [main_is_busy.release, inside.get]))
"""

IDLE_CHILD = """
upstream = db.serve("127.0.0.1:0")
van = larchdb.clone(upstream.address, db.path.parent / "van", db.invite("van-1"))
server = van.serve("127.0.0.1:0", peers=[upstream.address])
while not van.status().links.peers:
    pass
reader, writer = os.pipe()
if os.fork() == 0:
    os.close(writer)
    os.read(reader, 1)
    os._exit(0)
server.stop()
print(van.status().links.peers, van.serve(server.address).address == server.address)
"""


@contextmanager
def running(depot: Replica, script: str) -> Iterator[subprocess.Popen[str]]:
    command = [sys.executable, "-c", START + script, str(depot.path)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize(
    "wait",
    [
        "next(main.watch())",
        "main['late'] = '1'",
        "main.update(late='1')",
        "main.clear()",
        "main.pop('before')",
        "db.sync('127.0.0.1:%d' % silent.getsockname()[1])",
        "next(db.writes_from('127.0.0.1:%d' % silent.getsockname()[1], 'k'))",
    ],
)
def test_ctrl_c_ends_a_wait_and_its_save_never_lands(depot: Replica, main: Branch, wait: str) -> None:
    main["before"] = "1"
    with ExitStack() as stack:
        with main.transaction():
            process = stack.enter_context(running(depot, INTERRUPTED.format(wait=wait)))
            assert process.stdout and process.stdout.readline() == "interrupted\n"
        process.communicate("\n", timeout=60)
        assert process.returncode == 0
    assert list(main) == [b"after", b"before"]


def test_a_forked_child_is_refused_and_leaves_its_parent_alone(depot: Replica) -> None:
    with running(depot, FORKED) as process:
        assert process.communicate(timeout=60)[0].split() == ["refused"] * 5 + ["20000", "0"]


@pytest.mark.parametrize(
    "work",
    [
        "main.update(readings())",
        "main.commit() and list(main.log())",
        "main.update((key, Slow()) for key in 'ab')",
        "collected()",
    ],
)
def test_python_exits_cleanly_under_a_daemon_thread(depot: Replica, main: Branch, work: str) -> None:
    with running(depot, EXITING.format(work=work)) as process:
        assert process.wait(timeout=60) == 0
    assert list(main) == [b"before"]


def test_an_idle_child_keeps_neither_the_port_nor_the_links(depot: Replica) -> None:
    with running(depot, IDLE_CHILD) as process:
        assert process.communicate(timeout=60)[0].split() == ["None", "True"]


SHORT_OF_THREADS = """
import larchdb, os, resource, tempfile, threading
if os.getuid() == 0:  # Root is held to no limit.
    os.setuid(50_000_000 + os.getpid())
usual = resource.getrlimit(resource.RLIMIT_NPROC)
with tempfile.TemporaryDirectory() as folder:
    for limit in (1, 5):
        resource.setrlimit(resource.RLIMIT_NPROC, (limit, usual[1]))
        try:
            larchdb.init(folder + "/depot")
        except larchdb.DiskError as error:
            print("threads" in str(error))
    resource.setrlimit(resource.RLIMIT_NPROC, usual)
    print(len(larchdb.init(folder + "/depot").branch()))
"""


def test_a_shortage_of_threads_is_a_disk_error_that_ends_with_it() -> None:
    said = subprocess.check_output([sys.executable, "-c", SHORT_OF_THREADS], text=True)
    assert said.split() == ["True", "True", "0"]
