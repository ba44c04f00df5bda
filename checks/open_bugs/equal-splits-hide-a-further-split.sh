#!/bin/bash
# Two crews make the same split, and one splits a piece again in the same commit. Right: that piece is gone, or in conflict.
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap '[ -z "${server:-}" ] || { kill -9 "$server"; wait "$server"; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap "exit 99" TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }
depot() { must "$LARCH" -C depot "$@"; }
supersede() { { echo lot; printf "%s\n" $3; } >new.csv; depot -b "$1" supersede $2 --with new.csv --key lot; }

must "$LARCH" init depot --name depot
depot put 7 orchard; depot put 8 meadow; depot integrate; depot branch other main
supersede main 7 "7E 7W"; supersede other 7 "7E 7W"; supersede other 7E "7N 7S"
depot merge other
echo "the keys are $("$LARCH" -C depot scan --keys | grep -v lineage | xargs)"
! "$LARCH" -C depot get 7E >/dev/null 2>&1 || "$LARCH" -C depot --json conflicts | grep -q '"key":"7'
