"""Lets Schemathesis check answers in JSON Lines."""

import json

import schemathesis


@schemathesis.deserializer("application/x-ndjson")
def lines(_: schemathesis.DeserializationContext, response: schemathesis.Response) -> list[object]:
    """Each line is an item."""
    return [json.loads(line) for line in response.content.splitlines()]
