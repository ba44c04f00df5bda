#!/usr/bin/env python3
# van-1 has a commit that cannot merge. van-2 passes a limit of review, undoes that, and adds
# a key. CONTROL=1 leaves out van-1's commit. NO_SLIP=1 leaves out van-2's slip.
# race: it runs real processes against the clock
import glob
import os
import subprocess

from lib import CONTROL, NotSetUp, main, make_steps


def damage_the_commit(site, commit):
    """Zeroes a few bytes at one place after another, until just that commit's part of a pack is unreadable."""  # noqa: E501

    def works(*words):
        return site.attempt("-C", "depot-2", *words).returncode == 0

    for path in sorted(glob.glob(f"{site.dir}/depot-2/segments/*"))[:-1]:
        with open(path, "r+b", buffering=0) as file:
            for at in range(512, os.path.getsize(path) - 8, 1024):
                sound = os.pread(file.fileno(), 8, at)
                os.pwrite(file.fileno(), bytes(8), at)
                if not works("show", commit) and works("log") and works("scan"):
                    return
                os.pwrite(file.fileno(), sound, at)
    raise NotSetUp("the commit's bytes were not found")


def sync(site, van, address):
    try:
        return site.attempt("-C", van, "sync", address, timeout=25)
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess([], "none", "", "it did not end")


def case(site):
    site.run("init", "depot-1", "--name", "depot-1")
    site.run("-C", "depot-1", "put", "lot", "orchard")
    first = site.rows("-C", "depot-1", "commit")[0]["commit"]
    make_steps(site, "depot-1", 2100, commits_in_a_step=50)
    site.run("-C", "depot-1", "policy", "--hold-deletes", "1")
    for key in "abc":
        site.run("-C", "depot-1", "put", key, "good")
    # A clone has all of its history in packs.
    site.clone("depot-1", site.serve("depot-1"), "depot-2", role="depot")
    site.stop("depot-1")
    address = site.serve("depot-2")
    for van in ("van-1", "van-2"):
        site.clone("depot-2", address, van)
    site.run("-C", "van-1", "put", "lot", "meadow")
    slip = site.rows("-C", "van-1", "commit")[0]["commit"]
    site.run("-C", "van-1", "sync", address)
    site.stop("depot-2")
    site.run("-C", "depot-2", "gc")

    damage_the_commit(site, first)
    site.attempt("-C", "depot-2", "salvage")
    address = site.serve("depot-2")
    if not CONTROL:
        site.run("-C", "van-1", "revert", slip)
    sync(site, "van-1", address)
    if not os.environ.get("NO_SLIP"):
        for words in ("delete a", "delete b", "commit", "undo", "undo"):
            site.run("-C", "van-2", *words.split())
    site.run("-C", "van-2", "put", "road", "gravel")
    # Over a link the work can slip in between two tries of van-1's commit.
    site.stop("depot-2")
    site.run("-C", "van-2", "bundle", "create", "stick")
    site.attempt("-C", "depot-2", "bundle", "apply", "stick")
    address = site.serve("depot-2")
    for _ in range(3):
        last = sync(site, "van-2", address)
        site.attempt("-C", "depot-2", "integrate")
    print(last.stderr.strip(), site.attempt("-C", "depot-2", "status").stdout[-1600:], sep="\n")
    merged = site.attempt("-C", "depot-2", "get", "road").stdout.strip()
    return (
        merged == "gravel",
        f"expected van-2's key in mainline; it has {merged!r}, and van-2's sync exited with {last.returncode}",  # noqa: E501
    )


main(case)
