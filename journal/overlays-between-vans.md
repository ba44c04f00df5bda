# Overlays between vans

A delta needs a base that both ends hold. A depot can rebuild a van's mainline, and a link can compare trees, but a van that writes a bundle can do neither.
It does keep the evening's mainline. So it sends the whole values of the keys that have changed since then, and the other van lays those over its own.

That is wrong for a key that changed before the other van's mainline and changed back after it. The depot's signature shows this, so nothing is stored.
The van then stops asking for overlays until its mainline moves, and the next round brings all of mainline. That round is the cost.

**Format.** A van asks by naming one fixed id among its mainlines, which takes 32 bytes. The overlay is an offer from that id, and earlier releases skip both.
The record `misfit-at` is new.
