# T7: silent connections kept every van out

Found by an earlier review.

**How it showed.** 1,100 TCP connections that sent nothing made every `sync` time out.

**Cause.** The listener stopped accepting at 512 handshakes, and each could take 20 s. The 2,048 places for callers that had not yet shown a certificate had the same flaw, with 60 s.

**Fix.** `larch_net::Places` serves both. When places or sockets run out, a caller that has had 3 s makes way, from the address with the most places.

**A wrong guess.** Closing the oldest at once. Callers that redial then turn the places over in less than a van's round trip.

**Tests.** `silent_callers_that_hold_every_socket_make_way` and `the_address_with_the_most_places_gives_up_its_oldest`, in `crates/net/tests/tls_over_tcp.rs`.
