#!/usr/bin/env python3
# A depot has the only copy of a revoked van's day. Its last sync, with a depot that has under a quarter of its store
# free, exits with 0 and hands none of it over. It mounts a tmpfs, so it needs root.
from lib import *


def mount(*words):
    if subprocess.run(["mount", *words]).returncode:
        raise SetupError("it needs the right to mount")


def play():
    os.mkdir("disk")
    mount("-t", "tmpfs", "-o", "size=900m", "tmpfs", "disk")
    try:
        old = found({f"lot-{n}": os.urandom(20_000).hex() for n in range(2000)})
        van, new = old.admit("van-1"), Replica("disk/new")
        new.run("clone", old.address, new.name, "--invite", "-", data=old.run("invite", "new", "--role", "depot")[0]["invitation"])
        van.run("put", "lot-1", "meadow")
        day = van.commit()
        van.run("bundle", "create", "last-day")
        old.run("revoke", "van-1")
        old.run("bundle", "apply", "last-day", also=(6,))
        new.run("gc")
        if not CONTROL:
            mount("-o", f"remount,size={shutil.disk_usage('disk').used * 9 // 8}", "disk")
        code = old.attempt("sync", new.serve().address).returncode
        has_it = new.attempt("show", day).returncode == 0
        return verdict("the last sync", "a failure, or the day handed over", f"exit code {code}, handed over: {has_it}", code != 0 or has_it)
    finally:
        subprocess.run(["umount", "-l", "disk"])


main(play)
