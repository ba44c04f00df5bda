#!/bin/bash
# F237. One crew deletes 8, and another joins it with 7. The join is overruled. Right: 8 stays deleted, or is in conflict.
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap '[ -z "${server:-}" ] || { kill -9 "$server"; wait "$server"; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap "exit 99" TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }
depot() { must "$LARCH" -C depot "$@"; }
supersede() { { echo lot; printf "%s\n" $3; } >new.csv; depot -b "$1" supersede $2 --with new.csv --key lot; }

must "$LARCH" init depot --name depot
depot put 7 orchard; depot put 8 meadow; depot integrate; depot branch other main
depot branch third main; depot -b third delete 8
supersede other "7 8" 9; supersede main 7 "7E 7W"
depot merge other; depot merge third; depot delete $'7\x01lineage' --resolve
echo "the keys are $("$LARCH" -C depot scan --keys | grep -v lineage | xargs)"
! "$LARCH" -C depot get 8 >/dev/null 2>&1 || "$LARCH" -C depot --json conflicts | grep -q '"key":"8"'
