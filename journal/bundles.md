# Bundles: what to sign, and what to patch against

A first copy takes over two weeks on a van's link, and some crews have no link for days. Both need sync by file.
These choices were argued, not raced: none turns on speed.

## A recorded conversation, or a format

The tempting design was to serve the sync protocol from a file, so that nothing is written twice. But sync is a
dialogue: the receiver chooses routes, asks for pieces, and narrows gaps. A file would need random access and an
answer to every question that might be asked. So a bundle is a plain stream, and shares the layer below the
dialogue: sections of delta blocks, `unpack`, the checks on a commit and a step, and `arrive`. That took one change,
which was to let sections read and write any iterator of blocks and not only a parcel on the shelf. Going through
the shelf would have stored a 400 GB seed twice.

## Signing

| Option | Trouble |
|---|---|
| Rely on the signed commits and root hashes inside | Forged blocks fill the disk before the root check fails. Nothing says who made the file, and a depot's word counts for more than a van's. |
| One signature at the end | Either two passes, which rules out pipes, or unauthenticated bytes reach the decoder. |
| A signed list of hashes at the start | The writer needs two passes or a seekable file. |
| **A signature on each 1 MiB chunk, over a running hash** | 68 bytes and one verification a chunk |

A test flips a bit in every byte of a bundle, and cuts it at every length. Each try is refused and changes nothing.

## Bases

Commits travel with whole values although patches are several times smaller. A file may be days on the road, and a
refusal costs another journey, while bytes on a memory stick cost nothing. Mainline does need a base, since the
alternative is all of it. Copying ids between machines by hand invites mistakes, so every bundle names its maker's
recent mainlines, and `--reply-to` picks the newest that both have.

The first draft of `--reply-to` had a van that was behind its peer find no newer base in common and answer with its
whole mainline. The header now carries the number of commits too, and such a reply has no mainline.

## Not done

Enrolling a van with no contact at all would put its private key in the file. One short call is the better price.
