# X2600. Links used a slow key exchange

**Found by** a profile of a depot in the whole fleet's night. Its fourth costliest function multiplied large numbers, which nothing in Larch should do.

**How it showed.** That function alone took 12 s of the depot's processor, while 2,600 members connected. The design notes say that the key exchange is X25519, but it was P-384.

**Cause.** Larch took the TLS library's default groups, and the version that it uses puts P-384 first.

**Fix.** Larch names X25519. A handshake takes 0.48 ms of processor at both ends together, where it took 2.0 (1,000 handshakes in memory, one run of each).

**Test.** `the_key_exchange_is_x25519`.
