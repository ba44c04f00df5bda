#!/usr/bin/env python3
"""A photo has rotted in a lone depot's backup. It is restored by the manual, with `verify` before `serve`.

Once the van's `wait --delivered` has let it be wiped, the depot must have the photo."""

import shutil
from pathlib import Path

from checks.open_bugs.lib import Server, end, must, run

must("depot", "init", "--name", "depot")
depot, photo = Server("depot"), "a fence " * 10_000
depot.clone("van")
must("van", "attach", "photo/1", "-", stdin=photo)
must("van", "sync", depot.address)
must("depot", "backup", "backup")
with next(it for it in Path("backup/attachments").glob("*/*") if it.is_file()).open("r+b") as file:
    file.seek(1000)
    file.write(b"rot!")

depot.process.terminate()
depot.process.wait()
shutil.rmtree("depot")
shutil.copytree("backup", "depot")
if (status := run("depot", "verify").returncode) != 8:
    end(1, f"verify gave {status}")
van = Server("van", [Server("depot")])
must("van", "wait", "--delivered", "--timeout", "90")
van.process.kill()
read = run("depot", "attachment", "photo/1")
end(int(read.stdout != photo), f"reading the photo gives {read.returncode}: {read.stderr.strip()}")
