# Frames, or HTTP/2

**The problem.** Either end of a link may dial, and afterwards both ask and answer: a depot fetches a van's commit
while the van fetches mainline. Control messages must not wait behind bulk on a 2 Mbit/s link. The first plan was
HTTP/2 from a maintained library.

An HTTP/2 server cannot ask. For calls the other way we ran a second HTTP/2 connection inside one stream of the
first. The table gives bytes of framing for calls made one after another, both directions, without TLS. HTTP/2 is
the `h2` crate with 1 MiB windows and the shortest request that it takes (`POST https://l/`, no headers).

| Calls | Frames, either way | HTTP/2, from the dialler | HTTP/2, from the listener |
|---|---|---|---|
| Set-up and 2 calls | 44 | 199 | 377 |
| A small call | 12 | 41 | 59 |
| A call for a 32,000-byte piece | 18 | 51 | 81 |

The comparison is `crates/net/examples/against_http2.rs` in commit 5b89cbb.

**Bytes did not decide it.** On pieces the difference is 0.1% to 0.2% of the night. Frames won because the
tunnel needs two layers of flow control and its own code, and because the order of frames from different
messages would be the library's choice and not ours. The price is a protocol of our own: a 2-byte length
(`tokio-util`'s codec), a header of 3 or 4 bytes, and about 750 lines with their bounds.

**Choices that followed.**

- Raw public keys in place of X.509. The whole handshake is under 1,200 bytes, and certificates of our own
  (about 140 bytes for a van that the founder admitted) can be refused with a reason that the peer can read.
- The writer picks each TLS record only when the socket has taken the last, and `TCP_NOTSENT_LOWAT` keeps 32 KB
  in the kernel. In the middle of a 20 s answer at 2 Mbit/s, a small call returns in under 0.3 s plus the round trip.
- Answers have their own lane. Otherwise two vans that send each other pieces would queue their next requests
  behind those pieces.
- Sockets ask for BBR. With 1% loss at 600 ms, the kernel's CUBIC took 39 s for 3 MB and its BBR 17 s
  (`link-shaping.md`). `tcp-or-quic.md` compares this with QUIC.
- Silence is counted in seconds that the process was awake for, from bytes below TLS. A clock would blame the peer
  after a pause of our own, and counting whole records would close any link under 9 kbit/s.

**A wrong guess: full records are always best.** The writer at first filled every record, so the tail of one piece
shared a record with the start of the next. TLS releases nothing until a record is whole, so a cut lost up to
48 KB, and not 32. A 6 MB download cut every 200 KB cost 1.26 times its size at 50 ms and 1.40 at 600 ms. With
pieces of 32,000 bytes that end their second record, it costs 1.08 and 1.25. That test flatters the change, since
six pieces now just fit in 200 KB: the expected saving is 8 KB a cut.
