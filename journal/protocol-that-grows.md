# A protocol that can grow

## The problem

Protocol 1 encoded messages by position. One more field in `News` meant a new protocol number, and a new number splits a
fleet until every van is upgraded. 0.2 already does that once. It should be the last time.

## Options

None of the losers was built. The byte counts are worked out from the formats.

| Option | For | Against |
|---|---|---|
| CBOR or Protocol Buffers for every message | Well kept, and skip unknown fields | Messages hold certificates, commits and steps, which are signed in their postcard bytes. Each would need a second schema, or a wrapper at every field |
| Append only: ignore trailing bytes, and read missing ones as zeros | No bytes, and almost no code | Works only for the last struct of a message. A truncated message reads as a valid one, and a field can never be retired |
| A number and a length before each postcard field | Two bytes a field, and leaf types stay as they are | A macro of our own, about 60 lines |

## The choice

The third. Postcard writes `None`, `false`, zero and anything empty as one zero byte. So "leave out a field that is one zero
byte, and read a missing field as one" gives defaults without asking a type for `Default`. A required field, such as a certificate,
fails to decode from that byte, as it should. An empty `News` fell from 13 bytes to 1, and the test that bounds a sync with nothing
to do passes unchanged.

Notices have no answer, so an unknown one is dropped. An unknown request is refused by number, and the link lives.

## What it does not cover

The types inside a field keep their layout: a new kind of `Fact` or `Cargo` needs a new field, or an ability. The messages
for pieces and trees have channels of their own and are not tagged. A new one of those needs an ability too.
