#!/usr/bin/env python3
"""A limited 0.3 device splits a piece of a split that reaches other ranges. CONTROL=1 upgrades it."""

import json
from subprocess import CompletedProcess

from checks.open_bugs.lib import CONTROL, LARCH, Server, end, must, program, run

device = LARCH if CONTROL else program("LARCH_03")


def split(replica: str, children: list[str], larch: str) -> CompletedProcess[str]:
    text = "".join(json.dumps({"key": key, "value": "{}"}) + "\n" for key in children)
    return run(replica, "supersede", "a-1", "--with", "-", "--format", "jsonl", stdin=text, larch=larch)


must("d", "init", "--name", "d")
must("d", "put", "a-1", "whole")
assert split("d", ["a-1", "b-1"], LARCH).returncode == 0
must("d", "integrate")
server = Server("d")
server.clone("v", invite=("--only", "a-"), larch=device)
split("v", ["a-x", "a-y"], device)
run("v", "sync", server.address, larch=device)
lineage = must("d", "get", "a-1\x01lineage")
end(int("b-1" not in lineage), lineage)
