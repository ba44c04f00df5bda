# N57. A zone's name was refused, and discovery missed some interfaces

**Causes.** Rust's parser takes only a number as an IPv6 zone. The mDNS library compared the name given with each address's label, which differs for an alternative name or `wlan0:1`.

**Fix.** `larch_net::resolve` hands a bracketed host to the system, for dialling, listening and HTTP. Discovery matches interfaces by number, and refuses a point-to-point link.

**What remains.** The library finds no interface for a label that is not of the form `NAME:…`. `serve` warns, and says what to change.
`checks/open_bugs/discovery-misses-an-oddly-labelled-address.sh` shows it. By its code, the library files such an address under interface 0, and drops every packet from the real one.
So choosing the interface by address would not help. It needs a change to `if-addrs`, or another mDNS library, and neither has been tried.

**Tests.** `a_zone_has_a_name` in `checks/tests/test_bad_networks.py`, and `an_interface_is_found_by_its_other_name_and_with_a_labelled_address`.
