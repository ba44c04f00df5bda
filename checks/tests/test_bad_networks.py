"""Work gets past useless addresses, paths that drop large packets, and links that slow to a trickle."""

import json
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from checks.tests.machines import PATIENCE, Machine, Site, can_make_machines, eventually

pytestmark = pytest.mark.skipif(not can_make_machines(), reason="network namespaces need root and nftables")
REFUSED, PEER_FAILED = 6, 7


class Fleet:
    def __init__(self, site: Site, listen: str = "0.0.0.0") -> None:
        self.site, self.depot, self.van = site, site.machine(), site.machine()
        self.depot.run("larch init depot --name depot --recovery-key key")
        self.port = self.depot.serve("depot", f"--listen '{listen}:0'")
        self.address = f"{self.depot.ipv4}:{self.port}"
        self.join(self.van, "van", self.address)

    def join(self, machine: Machine, name: str, address: str, role: str = "van") -> None:
        self.depot.run(f"larch -C depot invite {name} --role {role} >{name}.invitation")
        machine.run(f"larch clone {address} {name} --invite {name}.invitation")

    def put_photo(self, replica: str, size: int) -> None:
        (self.site.folder / "photo").write_bytes(random.Random(size).randbytes(size))
        self.van.run(f"larch -C {replica} put photo --file photo")

    def require_photo(self, replica: str) -> None:
        self.van.run(f"larch -C {replica} get photo main | cmp - photo")

    def drop_large_packets(self, to: Machine) -> None:
        self.site.router.run(
            "nft add table inet t; nft add chain inet t f '{type filter hook forward priority 0;}';"
            f"nft add rule inet t f oifname {to.cable} meta length gt 1280 drop"
        )

    def deliver_by_serving(self, address: str) -> None:
        self.van.serve("van", f"--listen 127.0.0.1:0 --peer {address}")
        self.van.run("larch -C van wait --current")


def sync_sends_through_a_black_hole(site: Site) -> None:
    fleet = Fleet(site)
    fleet.drop_large_packets(to=fleet.depot)
    fleet.put_photo("van", 100_000)
    fleet.van.run(f"larch -C van sync {fleet.address}")
    fleet.require_photo("depot")


def serve_fetches_through_a_black_hole(site: Site) -> None:
    fleet = Fleet(site, listen="[::]")
    fleet.drop_large_packets(to=fleet.van)
    fleet.put_photo("depot", 100_000)
    fleet.deliver_by_serving(f"'[{fleet.depot.ipv6}]:{fleet.port}'")
    fleet.require_photo("van")


def clone_fetches_through_a_black_hole(site: Site) -> None:
    fleet = Fleet(site)
    fleet.drop_large_packets(to=fleet.van)
    fleet.put_photo("depot", 100_000)
    fleet.join(fleet.van, "new", fleet.address)
    fleet.require_photo("new")


def a_download_survives_a_trickle(site: Site) -> None:
    fleet = Fleet(site)
    fleet.put_photo("depot", 12_000_000)
    shape = f"tc qdisc replace dev {fleet.van.cable} root tbf burst 3k limit 4m rate"
    site.router.run(f"{shape} 24mbit")
    sync = site.start(fleet.van.command(f"exec larch -C van sync {fleet.address}"))
    queue = f"tc -s -j qdisc show dev {fleet.van.cable}"
    eventually(lambda: json.loads(site.router.run(queue))[0]["bytes"] > 3_000_000)
    site.router.run(f"{shape} 2kbit")
    time.sleep(19)
    site.router.run(f"{shape} 100mbit")
    assert sync.wait(PATIENCE) == 0
    fleet.require_photo("van")
    assert (site.folder / "depot.log").read_text().count('"connected"') == 2, "the clone's link, and one more"


def a_name_is_followed_past_its_first_address(first: str, site: Site) -> None:
    fleet, other = Fleet(site), site.machine()
    if first == "foreign":
        other.run("larch init other --name other")
    else:
        fleet.join(other, "other", fleet.address, "depot")
        other.run("larch -C other pause" if first == "paused" else "larch -C depot revoke other")
        fleet.van.run(f"larch -C van sync {fleet.address}")
    # The resolver puts a machine's own address first.
    fleet.van.serve("other", f"--listen 0.0.0.0:{fleet.port}")
    fleet.van.replace_file("/etc/hosts", f"{fleet.van.ipv4} depot.test\n{fleet.depot.ipv4} depot.test\n")
    fleet.van.replace_file("/etc/host.conf", "multi on\n")
    name = f"depot.test:{fleet.port}"
    fleet.put_photo("van", 10)
    fleet.van.run(f"larch -C van sync {name}")
    fleet.require_photo("depot")
    fleet.put_photo("van", 20)
    fleet.deliver_by_serving(name)
    fleet.join(fleet.van, "new", name)
    fleet.require_photo("new")


def a_depot_that_dials_by_ipv6_is_learned_where_it_listens(site: Site) -> None:
    fleet, other = Fleet(site, listen="[::]"), site.machine()
    fleet.join(other, "other", fleet.address, "depot")
    other.serve("other", f"--listen 0.0.0.0:0 --peer '[{fleet.depot.ipv6}]:{fleet.port}'")
    other.run("larch -C other put linked yes")
    eventually(lambda: "linked" in fleet.van.run(f"larch -C van sync {fleet.address} >&2; larch -C van scan"))
    fleet.depot.server.kill()
    fleet.put_photo("van", 10)
    fleet.deliver_by_serving(fleet.address)
    fleet.require_photo("other")


def a_dead_resolver_is_blamed(site: Site) -> None:
    van, resolver = site.machine(), site.machine()
    resolver.run(
        "nft add table ip t; nft add chain ip t i '{type filter hook input priority 0; policy drop;}'"
    )
    # Left to itself, this lookup would outlast the test's patience.
    van.replace_file(
        "/etc/resolv.conf", 3 * f"nameserver {resolver.ipv4}\n" + "options timeout:30 attempts:5\n"
    )
    van.replace_file("/etc/nsswitch.conf", "hosts: dns\n")
    said = van.run("larch init van --name van; larch -C van sync depot.test:1", PEER_FAILED)
    assert "cannot look up depot.test:1" in said


def a_zone_has_a_name(site: Site) -> None:
    depot = site.machine()
    depot.run("ip address add fe80::2/64 dev eth0 nodad; larch init depot --name depot --recovery-key key")
    port = depot.serve("depot", "--listen '[fe80::2%eth0]:0'")
    depot.run("larch -C depot put a 1; larch -C depot invite van >invitation")
    site.router.run(f"larch clone '[fe80::2%{depot.cable}]:{port}' van --invite invitation")
    assert depot.run("larch -C van get a") == "1"


def nobody_joins_while_the_recovery_key_is_beside_the_depot(site: Site) -> None:
    depot, van = site.machine(), site.machine()
    depot.run("larch init depot --name depot; larch -C depot invite van >invitation")
    clone = f"larch clone {depot.ipv4}:{depot.serve('depot', '--listen 0.0.0.0:0')} van --invite invitation"
    assert "recovery key" in van.run(clone, REFUSED)
    depot.run("rm depot-*.recovery-key")
    van.run(clone)


CASES: dict[str, Callable[[Site], None]] = {
    case.__name__: case
    for case in [
        sync_sends_through_a_black_hole,
        serve_fetches_through_a_black_hole,
        clone_fetches_through_a_black_hole,
        a_download_survives_a_trickle,
        a_depot_that_dials_by_ipv6_is_learned_where_it_listens,
        a_dead_resolver_is_blamed,
        a_zone_has_a_name,
        nobody_joins_while_the_recovery_key_is_beside_the_depot,
    ]
}
for first in "revoked", "paused", "foreign":
    CASES[f"a_{first}_first_address_is_passed_over"] = partial(
        a_name_is_followed_past_its_first_address, first
    )


@pytest.fixture(scope="module")
def outcomes(
    request: pytest.FixtureRequest, program: Path, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[dict[str, Future[None]]]:
    """The cases mostly wait for timers, so they run side by side."""

    def run(name: str, folder: Path) -> None:
        with Site(program, folder) as site:
            CASES[name](site)

    chosen = [name for name in CASES if any(f"[{name}]" in item.name for item in request.session.items)]
    with ThreadPoolExecutor(len(CASES)) as pool:
        yield {name: pool.submit(run, name, tmp_path_factory.mktemp("site")) for name in chosen}


@pytest.mark.parametrize("case", CASES)
def test_on_a_bad_network(case: str, outcomes: dict[str, Future[None]]) -> None:
    outcomes[case].result()
