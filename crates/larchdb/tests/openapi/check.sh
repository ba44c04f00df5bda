#!/bin/sh
# Checks the served OpenAPI description against a real server. Needs larch, jq and schemathesis on the path.
set -eu
hooks=$(dirname "$(realpath "$0")")/hooks.py
dir=$(mktemp -d)
cd "$dir"
export LARCH_DIR=depot
larch init
larch branch rival
larch put a '{"n":1}'
larch put a '{"n":2}' -b rival
larch merge rival
larch serve --listen 127.0.0.1:0 --http 127.0.0.1:0 --json > events &
trap 'kill $!; rm -rf "$dir"' EXIT
until grep -q listening events; do kill -0 $!; sleep 0.1; done
larch invite van-1 | larch clone "$(jq -r '.address // empty' events)" van --invite -
# A watch never ends. OpenAPI cannot say "key or key_base64", so some requests that it allows are rightly refused.
SCHEMATHESIS_HOOKS=$hooks schemathesis run "$(jq -r '.url // empty' events)/v1/openapi.json" \
    --header "Authorization: Bearer $(larch token)" \
    --exclude-path /v1/watch --exclude-checks positive_data_acceptance "$@"
