#!/usr/bin/env python3
# A depot refuses a mistaken import for lack of room. Given room it takes it, but that link is cut before the van
# hears so. `undo` then succeeds, and the import stays in mainline. The control leaves the refusal out. It needs root.
import socket
import threading

from lib import *


def mount(*words):
    if subprocess.run(["mount", *words]).returncode:
        raise SetupError("it needs the right to mount")


def proxy(depot, may_answer):
    """One link to the depot, whose answers come half a second late, and only while `may_answer`."""
    door = socket.create_server(("127.0.0.1", 0))

    def copy(source, sink, may=lambda: True):
        try:
            while (data := source.recv(1 << 20)) and may():
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def run():
        near, far = door.accept()[0], socket.create_connection(tuple(depot.address.split(":")))
        threading.Thread(target=copy, args=(near, far), daemon=True).start()
        copy(far, near, lambda: time.sleep(0.5) or may_answer())

    threading.Thread(target=run, daemon=True).start()
    return f"127.0.0.1:{door.getsockname()[1]}"


def play():
    os.mkdir("disk")
    mount("-t", "tmpfs", "-o", "size=600m", "tmpfs", "disk")
    try:
        depot = Replica("disk/depot")
        depot.run("init", "--name", "depot")
        depot.run("put", "lot-1", "orchard")
        van = depot.serve().admit("van-1")
        van.load({"lot-1": "wrong"} | {f"junk-{n}": os.urandom(50_000).hex() for n in range(60)})
        mistake = van.commit()
        if not CONTROL:
            mount("-o", f"remount,size={shutil.disk_usage('disk').used + (8 << 20)}", "disk")
            if van.attempt("sync", depot.address).returncode == 0:
                raise SetupError("the depot had room")
            mount("-o", "remount,size=600m", "disk")
        van.run("sync", proxy(depot, lambda: depot.attempt("show", mistake, "--prefix", "lot").returncode), also=(7,))
        require(lambda: depot.sides("lot-1") == ["wrong"], "the depot has the import")
        van.run("undo")
        van.sync(depot)
        came = depot.sides("lot-1"), depot.run("count", "--prefix", "junk-")[0]["count"]
        return verdict("lot-1 and the number of junk keys in mainline", (["orchard"], 0), came)
    finally:
        subprocess.run(["umount", "-l", "disk"])


main(play)
