"""Reading what strace wrote."""

import ast
import re
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

CALLS = (
    "execve,clone,clone3,fork,vfork,exit_group,openat,mkdir,mkdirat,"
    "write,writev,pwrite64,sendto,recvfrom,copy_file_range,"
    "ftruncate,fsync,fdatasync,syncfs,rename,renameat,renameat2,link,linkat,unlink,unlinkat"
)
BIRTHS = ("clone", "clone3", "fork", "vfork")
STRACE = [
    "strace",
    "-f",
    "--seccomp-bpf",
    "-qq",
    "-y",
    "-x",
    "-s",
    "48",
    "-e",
    "signal=none",
    "-e",
    "trace=" + CALLS,
]


class Call(NamedTuple):
    thread: str
    name: str
    text: str
    result: str
    start: int
    end: int


def parse(path: Path) -> list[Call]:
    """The calls that succeeded, each with the lines on which it began and ended."""
    calls = []
    begun: dict[str, tuple[str, int]] = {}
    for number, line in enumerate(path.read_text(errors="replace").split("\n")):
        thread, _, text = line.partition(" ")
        text, start = text.lstrip(), number
        if text.endswith("<unfinished ...>"):
            begun[thread] = text[:-16].rstrip(), number
            continue
        if text.startswith("<... "):
            before, start = begun.pop(thread, ("", number))
            text = before + text.partition("resumed>")[2]
        whole = re.match(r"(\w+)\((.*)\) += (\d+|\?)(.*)$", text)
        if whole and (whole[3] != "?" or whole[1] == "exit_group"):
            calls.append(Call(thread, whole[1], whole[2], whole[3] + whole[4], start, number))
    return _with_ids_told_apart(calls)


def _with_ids_told_apart(calls: list[Call]) -> list[Call]:
    """The system uses a thread's id again, so each gains the count of the threads that have had it."""
    births: dict[str, list[int]] = defaultdict(list)
    for call in calls:
        if call.name in BIRTHS:
            births[call.result].append(call.start)

    def named(thread: str, line: int) -> str:
        return f"{thread}.{bisect(births[thread], line)}"

    return [
        call._replace(
            thread=named(call.thread, call.start),
            result=named(call.result, call.start) if call.name in BIRTHS else call.result,
        )
        for call in calls
    ]


def strings(text: str) -> list[bytes]:
    return [ast.literal_eval(f'b"{found}"') for found in re.findall(r'"((?:[^"\\]|\\.)*)"', text)]


def varints(data: bytes) -> Iterator[int]:
    value = shift = 0
    for byte in data:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            yield value
            value = shift = 0
