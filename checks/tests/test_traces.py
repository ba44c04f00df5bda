"""Reading strace's output for the check of the order of syncs."""

from pathlib import Path

from checks.sync_order.rules import Checker
from checks.sync_order.trace import parse


def test_a_process_is_not_taken_for_the_thread_whose_id_it_has(tmp_path: Path) -> None:
    trace = tmp_path / "trace"
    trace.write_text(
        "10 clone3({flags=CLONE_VM|CLONE_THREAD}, 88) = 11\n"
        "11 fsync(3</other>) = 0\n"
        "12 clone(flags=SIGCHLD <unfinished ...>\n"
        "11 fsync(3</other>) = 0\n"
        "12 <... clone resumed>) = 11\n"
    )
    calls = parse(trace)
    checker = Checker(calls, "/replicas")
    first, thread, later, _ = (checker.process.get(call.thread, call.thread) for call in calls)
    assert first == thread != later
