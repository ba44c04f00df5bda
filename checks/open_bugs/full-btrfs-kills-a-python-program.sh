#!/bin/bash
# A Python program reads a replica on Btrfs. The disk fills, and a snapshot is taken.
# Right: the program goes on reading, or gets an exception. It needs root and mkfs.btrfs.
# race: the disk must be full at the moment that the shared page is next written
set -u
work=$(mktemp -d)
trap 'cd /; umount "$work/disk" 2>/dev/null; rm -rf "$work"' EXIT
trap 'exit 99' TERM
cd "$work" && mkdir disk && ulimit -c 0 && truncate -s 300M image || exit 99
{ mkfs.btrfs -q image && mount -o loop image disk && btrfs subvolume create disk/live; } >/dev/null || exit 99
"$LARCH" init disk/live/d --recovery-key key >/dev/null 2>&1 && "$LARCH" -C disk/live/d put k v >/dev/null || exit 99
"$PYTHON" - <<'PY'
import os, larchdb
main = larchdb.open("disk/live/d").branch()
for n in range(3):
    os.system(f"(head -c 400M /dev/urandom >disk/fill{n}; dd if=/dev/urandom of=disk/small{n} bs=4k count=9000; sync -f disk) 2>/dev/null")
os.system("btrfs subvolume snapshot -r disk/live disk/nightly")
for _ in range(20):
    try:
        main["k"]
    except larchdb.LarchError:
        pass
    os.system("sync -f disk")
PY
case $? in
0) echo "the program lived" ;;
135) echo "the program died of SIGBUS" && exit 1 ;;
*) exit 99 ;;
esac
