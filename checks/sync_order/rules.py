"""What must be durable before Larch relies on it.

A power cut on ext4 forgives a missing sync of a directory or of another file. These rules forgive nothing.
Bytes are durable only after a sync of their file that began after they were written, a name only after a sync
of its directory, and a renamed file only after a sync of its own.

answer  At a printed result or exit 0, the process's commits and output files are durable. So are `head` and
        every sealed segment of a replica that it changed, whoever wrote them, with all their names.
http    Between a request that writes and its 2xx, the server appended a commit, and that is durable.
claim   When a frame or `acknowledged` says that a log is durable up to some offset, it is.
commit  No commit is appended before the segments that its thread sealed, or its output file, are durable.
head    `head` is written only when every log that it may name is durable, and no frame follows until it is.
rename  A file is renamed into place only when its bytes are durable.
remove  A process removes or replaces a segment only when its own commits and its own `head` are durable.

They cannot see inside TLS, or stores to shared memory.
"""

import os
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from checks.sync_order.trace import Call, strings, varints

# Files that the documents say can be lost.
VOLATILE = re.compile(
    r"/(acknowledged|reserve|collected|links|mode-probe|run(/.*)?|parcels(/(partial|drafts)(/.*)?)?)$"
)
SEGMENT = re.compile(r"/segments/(\d{10})$")
NODE, COMMIT, MARK = 1, 2, 3


class Write(NamedTuple):
    end: int
    process: str
    kind: int
    offset: int


@dataclass
class File:
    owner: str | None
    unsynced: list[Write] = field(default_factory=list)
    sealer: str | None = None
    # Of a folder: the names that have changed since its last sync, and when.
    names: dict[str, int] = field(default_factory=dict)


class Checker:
    def __init__(self, calls: list[Call], root: str) -> None:
        self.root = self.folder = root
        self.files: dict[str, File] = {}
        self.faults: Counter[tuple[str, str, str, str]] = Counter()
        self.counts: Counter[str] = Counter()
        self.process: dict[str, str] = {}
        self.command: dict[str, str] = {}
        self.requests: dict[str, int] = {}
        self.stores: dict[str, set[str]] = defaultdict(set)
        self.commits: dict[str, list[tuple[str, File, Write]]] = defaultdict(list)
        for call in sorted(calls, key=lambda call: call.start):
            if call.name.startswith("clone") and "CLONE_THREAD" in call.text:
                self.process[call.result] = self.process.get(call.thread, call.thread)
        self.last_seen = {self.process.get(call.thread, call.thread): call.end for call in calls}
        # What a call tells or destroys counts from its start, and what it achieves from its end.
        moments = [(call.start, 0, call) for call in calls] + [(call.end, 1, call) for call in calls]
        for _, has_ended, call in sorted(moments, key=lambda moment: moment[:2]):
            self.call = call
            self.me = self.process.get(self.call.thread, self.call.thread)
            (self.after if has_ended else self.before)(self.call)

    def fault(self, rule: str, what: str, path: str) -> None:
        path = re.sub(
            r"(?<=segments/)\d{9}(\d)",
            lambda it: "BULK" if int(it[1]) % 2 else "LOG",
            os.path.relpath(path, self.root),
        )
        self.faults[
            rule, self.command.get(self.me, ""), re.sub(r"(?<=larch-export-)\w+", "*", path), what
        ] += 1

    def file(self, path: str) -> File:
        return self.files.setdefault(path, File(None))

    def watched(self, path: str) -> bool:
        return (path + "/").startswith(self.root + "/") and not path.endswith("(deleted)")

    def descriptor(self, call: Call, position: int = 0) -> str:
        found = re.findall(r"(?:^|, )\d+<([^>]*)>(\(deleted\))?", call.text)
        return "".join(found[position]) if len(found) > position else ""

    def paths(self, call: Call) -> list[str]:
        pairs = re.findall(r'(?:(AT_FDCWD|\d+)<([^>]*)>, )?"([^"]*)"', call.text)
        self.folder = next((base for kind, base, _ in pairs if kind == "AT_FDCWD"), self.folder)
        return [os.path.normpath(os.path.join(base or self.folder, name)) for _, base, name in pairs]

    def is_log(self, path: str) -> bool:
        return bool((found := SEGMENT.search(path)) and int(found[1]) % 2 == 0)

    def frame(self, call: Call) -> tuple[int, int, int]:
        """The kind, the offset said to be durable, and the place of what is written to a log."""
        data, offset = strings(call.text)[0], int(call.text.rsplit(", ", 1)[1])
        word, length = int.from_bytes(data[:4], "little"), int(call.text.rsplit(", ", 2)[1])
        kind, durable, size = word >> 30, int.from_bytes(data[4:8], "little"), 24 + word % (1 << 30)
        # A footer is no frame. A commit with sequence 0 only folds records that are durable already.
        if durable > offset or size > length or (kind != NODE and size != length):
            return 0, 0, offset
        is_fold = kind == COMMIT and offset > 0 and list(varints(data[24:]))[1:2] == [0]
        return NODE if is_fold else kind, durable, offset

    def require_name(self, rule: str, path: str) -> None:
        while path != self.root:
            folder, name = os.path.split(path)
            if name in self.file(folder).names:
                self.fault(rule, "its name is not durable", path)
            path = folder

    def require(self, rule: str, path: str) -> None:
        if self.file(path).unsynced:
            self.fault(rule, "its bytes are not durable", path)
        self.require_name(rule, path)

    def require_own_commits(self, rule: str) -> None:
        for path, file, write in self.commits[self.me]:
            if write.offset and write in file.unsynced:
                self.fault(rule, "a commit is not durable", path)

    def is_busy(self, process: str | None) -> bool:
        return (
            process is not None
            and process != self.me
            and process in self.command
            and self.last_seen[process] > self.call.start
        )

    def outputs(self) -> list[str]:
        """The files that this process has made, other than those of a store."""
        own = ((path, file) for path, file in list(self.files.items()) if file.owner == self.me)
        return [
            path
            for path, _ in own
            if not (VOLATILE.search(path) or re.search(r"/(segments/|\.tmp|head$|head\.new$)", path))
        ]

    def answer(self) -> None:
        self.counts["answers"] += 1
        self.require_own_commits("answer")
        for path in self.outputs():
            self.require("answer", path)
        stores = self.stores[self.me]
        for path, file in list(self.files.items()):
            store = os.path.dirname(path).removesuffix("/segments")
            if store not in stores or not (SEGMENT.search(path) or path == store + "/head"):
                continue
            writers = {write.process for write in file.unsynced} | {file.owner}
            if any(write.process not in self.command for write in file.unsynced):
                self.fault("answer", "another program wrote it, and nobody has synced it", path)
            if any(map(self.is_busy, writers)):
                continue
            if not self.is_log(path) and (file.sealer or not SEGMENT.search(path)):
                self.require("answer", path)
            elif self.is_log(path) and (
                file.owner not in self.command or any(file is it[1] for it in self.commits[self.me])
            ):
                self.require_name("answer", path)

    def claim(self, log: str, offset: int) -> None:
        self.counts["claims"] += 1
        if any(write.kind in (NODE, COMMIT) and write.offset < offset for write in self.file(log).unsynced):
            self.fault("claim", "it is said to be durable, and is not", log)

    def before(self, call: Call) -> None:
        if self.me not in self.command:
            return
        path = self.descriptor(call)
        is_service = self.command[self.me] == "serve"
        if call.name == "exit_group":
            if call.text == "0" and not is_service:
                self.answer()
        elif call.name == "write" and call.text.startswith("1<") and not is_service:
            self.answer()
        elif (
            path.startswith("socket")
            and call.name != "recvfrom"
            and "HTTP/1.1 2" in call.text
            and path in self.requests
        ):
            self.counts["http"] += 1
            since = self.requests.pop(path)
            if not any(
                write.end > since and write not in file.unsynced for _, file, write in self.commits[self.me]
            ):
                self.fault("http", "no commit since the request is durable", self.root)
        elif call.name == "pwrite64" and self.watched(path):
            self.before_write(call, path)
        elif call.name.startswith(("rename", "unlink")):
            names = self.paths(call)
            if len(names) == 2 and not VOLATILE.search(names[1]):
                self.counts["renames"] += 1
                if self.file(names[0]).unsynced:
                    self.fault("rename", "its bytes are not durable", names[0])
                if names[1].endswith("/head"):
                    self.before_head(os.path.dirname(names[1]))
            if SEGMENT.search(names[-1]):
                self.counts["removals"] += 1
                self.require_own_commits("remove")
                head = os.path.dirname(os.path.dirname(names[-1])) + "/head"
                if any(write.process == self.me for write in self.file(head).unsynced):
                    self.fault("remove", "`head` is not durable", names[-1])

    def before_head(self, store: str) -> None:
        self.counts["heads"] += 1
        for path, file in list(self.files.items()):
            if path.startswith(store + "/segments/") and self.is_log(path) and file.owner != self.me:
                if any(write.kind in (NODE, COMMIT) and write.offset for write in file.unsynced) or (
                    file.sealer == self.call.thread and file.unsynced
                ):
                    self.fault("head", "its bytes are not durable", path)
            elif (
                path.startswith(store + "/segments/")
                and file.owner == self.me
                and (self.is_log(path) or file.sealer == self.call.thread)
            ):
                if any(write.kind != MARK for write in file.unsynced):
                    self.fault("head", "its bytes are not durable", path)
                if os.path.basename(path) in self.file(store + "/segments").names:
                    self.fault("head", "its name is not durable", path)

    def before_write(self, call: Call, path: str) -> None:
        folder = os.path.dirname(path)
        if path.endswith("/acknowledged"):
            log, offset = list(varints(strings(call.text)[0][12:]))[:2]
            self.claim(f"{folder}/segments/{log:010}", offset)
        elif path.endswith("/head"):
            self.before_head(folder)
        elif self.is_log(path):
            kind, durable, offset = self.frame(call)
            if kind and offset:
                self.claim(path, durable)
                head = os.path.dirname(folder) + "/head"
                if any(write.process in self.command for write in self.file(head).unsynced):
                    self.fault("head", "a frame is appended before it is durable", head)
            if kind == COMMIT and offset:
                self.counts["commits"] += 1
                for other, file in list(self.files.items()):
                    if file.sealer == call.thread and SEGMENT.search(other) and not self.is_log(other):
                        self.require("commit", other)
                for other in self.outputs():
                    if "/parcels/" not in other and self.file(other).unsynced:
                        self.fault("commit", "the replica records it before it is durable", other)

    def rename(self, call: Call, path: str, file: File | None) -> None:
        """Gives the name `path` to `file`, or takes it away."""
        self.file(os.path.dirname(path)).names[os.path.basename(path)] = call.end
        self.files.pop(path, None)
        if file:
            self.files[path] = file

    def after(self, call: Call) -> None:
        name, path = call.name, self.descriptor(call)
        if name == "execve":
            words = [word.decode(errors="replace") for word in strings(call.text)[1:]]
            if "larch" in os.path.basename(call.text.split('"')[1]):
                plain = [
                    word
                    for before, word in pairwise(words)
                    if before not in ("-C", "-b") and not word.startswith("-")
                ]
                self.command[self.me] = " ".join(plain[:2] if plain[:1] == ["bundle"] else plain[:1])
        elif name == "recvfrom" and re.search(r'>, "(PUT|POST|DELETE) ', call.text):
            self.requests[path] = call.end
        elif (
            name in ("fsync", "fdatasync", "syncfs") and self.watched(path) and "INJECTED" not in call.result
        ):
            self.counts["syncs"] += 1
            for file in self.files.values() if name == "syncfs" else [self.file(path)]:
                file.unsynced = [write for write in file.unsynced if write.end > call.start]
                file.names = {name: changed for name, changed in file.names.items() if changed > call.start}
        elif name in ("write", "writev", "pwrite64", "ftruncate", "copy_file_range"):
            path = self.descriptor(call, 1) if name == "copy_file_range" else path
            if self.watched(path):
                is_frame = name == "pwrite64" and self.is_log(path) and self.me in self.command
                kind, _, offset = self.frame(call) if is_frame else (0, 0, 0)
                file, write = self.file(path), Write(call.end, self.me, kind, offset)
                file.unsynced.append(write)
                file.sealer = call.thread if name == "ftruncate" else file.sealer
                if kind == COMMIT:
                    self.commits[self.me].append((path, file, write))
                if kind == COMMIT or path.endswith(("/head", "/segments/rewrite")):
                    self.stores[self.me].add(os.path.dirname(path).removesuffix("/segments"))
        elif name.startswith(("openat", "mkdir", "rename", "link", "unlink")):
            paths = self.paths(call)
            if not self.watched(paths[-1]):
                return
            if name.startswith("mkdir") or (
                "O_CREAT" in call.text and ("O_EXCL" in call.text or paths[0] not in self.files)
            ):
                # What a shell opens for a program that it is about to start is not that program's.
                self.rename(call, paths[0], File(self.me if self.me in self.command else None))
            elif name.startswith("link"):
                self.rename(call, paths[1], self.file(paths[0]))
            elif name.startswith("unlink"):
                self.rename(call, paths[0], None)
            elif name.startswith("rename"):
                file = self.file(paths[0])
                self.rename(call, paths[0], None)
                self.rename(call, paths[1], file)
                # FAT keeps a file's length with its name.
                if self.me in self.command:
                    file.unsynced.append(Write(call.end, self.me, 0, 0))
                for inside in [inside for inside in self.files if inside.startswith(paths[0] + "/")]:
                    self.files[paths[1] + inside[len(paths[0]) :]] = self.files.pop(inside)
