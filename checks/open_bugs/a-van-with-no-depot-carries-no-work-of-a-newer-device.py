#!/usr/bin/env python3
"""A device last synced with the depot. It meets a van that never had that mainline, and reaches no depot.

Right: the van carries the device's work to the depot. CONTROL=1: the van syncs just after the device.
"""

from checks.open_bugs.lib import CONTROL, Server, end, must, run

must("depot", "init", "--name", "depot")
must("depot", "put", "106-01", "orchard")
depot = Server("depot")
depot.clone("van")
invitation = must("depot", "invite", "tablet")
must("tablet", "clone", depot.address, "--invite", "-", "--only", "106-", stdin=invitation)
must("depot", "put", "106-02", "meadow")
must("tablet", "sync", depot.address)
if CONTROL:
    must("van", "sync", depot.address)
depot.process.terminate()
depot.process.wait()

must("tablet", "put", "106-03", "pond")
van = Server("van")
handed = run("tablet", "sync", van.address)
van.process.terminate()
van.process.wait()
must("van", "sync", Server("depot").address)
has_come = run("depot", "get", "106-03").returncode == 0
end(int(not has_come), f"the sync with the van gave {handed.returncode}: {handed.stderr.strip()}")
