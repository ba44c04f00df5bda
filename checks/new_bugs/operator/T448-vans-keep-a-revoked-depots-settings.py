#!/usr/bin/env python3
# A stolen depot, already revoked, turns merging by field on, and two vans that have not heard sync with it. They keep
# that after they hear, so the honest depot merges their edits by field though its setting is off.
# CONTROL=1 leaves the thief's setting out.
from lib import *

must("depot-1", "init", "--name", "depot-1", "--recovery-key", "fleet.key")
must("depot-1", "put", "corner", '{"x":1,"y":1}')
stolen = Server("depot-1")
edits = {"van-1": '{"x":2,"y":1}', "van-2": '{"x":1,"y":2}'}
for van in edits:
    stolen.clone(van)
stolen.clone("depot-2", invite=["--role", "depot"])
honest = Server("depot-2")
must("depot-2", "revoke", "depot-1")
must("depot-2", "recover", "fleet.key")

if not CONTROL:
    must("depot-1", "settings", "--merge-fields", "true")
for van, value in edits.items():
    must(van, "sync", stolen.address)
    must(van, "sync", honest.address)
    must(van, "put", "corner", value)
for van in edits:
    must(van, "sync", honest.address)
conflicts, value = rows("depot-2", "conflicts"), contents("depot-2")["corner"]
end(int(value not in edits.values() or not conflicts), f"expected a conflict; mainline has {value}, and {len(conflicts)} conflicts")
