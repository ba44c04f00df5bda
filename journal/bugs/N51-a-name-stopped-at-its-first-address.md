# N51. A name's other addresses were never tried

**How it showed.** A name led to a revoked depot and a sound one. The revoked one won every race to a handshake, so the van never delivered.
Also, a depot that listened on `0.0.0.0` and dialled by IPv6 was passed on to vans at an IPv6 address.

**Cause.** Dialling counted a finished handshake as success, but only the greeting or the errand shows whether a peer is of use.

**Fix.** A `Dialler` gives a name one *turn* for each address. Each turn races the addresses that earlier turns left. `serve` treats turns as
alternatives, like the names of one `--peer`, so trials reach them too. One-off commands all go through `Visits`, which runs the errand again with the next peer.
A wildcard is completed only by an address of a family that it listens on. For another family the depot names its own addresses, under labels that 0.2 ignores.

**Tests.** `checks/tests/test_bad_networks.py` has a revoked, a paused and a foreign first address, for `sync`, `serve` and `clone`, and the IPv6 case.
