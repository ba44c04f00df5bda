#!/usr/bin/env python3
# "Retire a depot" syncs first and stops the service second. What depot-1 confirms in between stays there,
# though the depots are linked, and no step says so. CONTROL=1 syncs once more after the stop.
# race: it runs real processes against the clock
import os

from lib import CONTROL, Server, contents, end, must, run

must("depot-1", "init", "--name", "depot-1")
must("depot-1", "put", "parcel", "meadow")
first = Server("depot-1")
first.clone("van")
first.clone("depot-2", invite=["--role", "depot"])
must("depot-2", "settings", "--link-rate", "2mbit")
second = Server("depot-2", "--peer", first.address)
van = Server("van", "--peer", first.address)

must("depot-1", "sync", second.address)
photo = os.urandom(1_000_000).hex()
must("van", "attach", "photo", "-", stdin=photo)
must("van", "wait", "--delivered")
van.kill()
must("depot-1", "put", "parcel", "orchard")
first.stop()
if CONTROL:
    must("depot-1", "sync", second.address)
if run("depot-2", "revoke", "depot-1").returncode or first.process.returncode:
    end(0, "a step of the recipe refused")
must("depot-2", "integrate")
value, has_photo = contents("depot-2")["parcel"], run("depot-2", "attachment", "photo").stdout == photo
end(
    int(value != "orchard" or not has_photo),
    f"expected 'orchard' and the photo on depot-2; it has {value!r}, photo: {has_photo}",
)
