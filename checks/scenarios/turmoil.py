"""Three depots and seven vans, whose crews also undo, revert, merge, export and carry bundles."""

from collections.abc import Mapping, Sequence
from functools import partial
from pathlib import Path

from checks.harness.disks import cached_disks
from checks.harness.sides import ByCommand, States
from checks.harness.stage import Stage
from checks.turmoil.checkpoint import reach_checkpoint
from checks.turmoil.crew import Crew
from checks.turmoil.features import FEATURES, use_any
from checks.turmoil.features.devices import Devices
from checks.turmoil.features.feature import Feature
from checks.turmoil.features.review import Review
from checks.turmoil.fleet import Fleet, Plot
from checks.turmoil.operator import Operator, make_trouble
from checks.turmoil.registers import RECORDS, SHARED
from checks.turmoil.watcher import Watcher

ROUND_SECONDS = 40
OPERATORS = 3
WATCHED = ("depot-2", "van-1", "van-6")

EVERYDAY = {"kill": 8, "freeze": 2, "spoil_links": 5, "pause": 1, "copy": 3, "restore": 4}
OF_MEMBERS = {"lose_a_depots_work": 1.5, "rekey": 1.5, "revoke": 1, "write_off": 2}
OF_MACHINES = {"cut_power": 9, "fill_the_disk": 5, "fail_a_read": 5, "hold_the_lock": 3, "set_the_clock": 3}
OF_SLIPS = {"kill": 6, "freeze": 1, "spoil_links": 2, "pause": 1, "scrap": 20}
OF_DISKS = {"cut_power": 6, "fill_the_disk": 5, "fail_a_read": 3, "rot": 6}


def _found(operator: Operator, features: Sequence[Feature]) -> None:
    fleet = operator.fleet
    founder = fleet.depots[0]
    founder.must("init", "--name", founder.name)
    if not fleet.plot.has_review:
        # Crews delete in bulk here, and no operator reviews that.
        founder.must("policy", "--off")
        founder.must("settings", "--merge-fields", str(fleet.plot.by_field).lower())
    operator.settle_in(founder)
    if not fleet.plot.starts_empty:
        absent: States = {key: [None] for key in RECORDS + SHARED}
        edits, puts = fleet.registers.plan(operator.chance, absent)
        with fleet.recording("write", founder, puts=puts):
            ByCommand(founder).save(edits, None, resolve=False)
    for feature in features:
        feature.found(founder)
    for replica in fleet.members:
        if replica is not founder:
            operator.join(replica, founder)
        fleet.stage.read_token(replica)
        replica.serve()


def _play(stage: Stage, plot: Plot, disks: Mapping[str, Path]) -> None:
    fleet = Fleet(stage, plot, disks)
    operators = [Operator(fleet, stage.random(f"operator {number}")) for number in range(OPERATORS)]
    chief = operators[0]
    asked_for: dict[type[Feature], bool] = {Devices: plot.has_devices, Review: plot.has_review}
    features = [kind(fleet) for kind in FEATURES if asked_for.get(kind, plot.has_every_feature)]
    _found(chief, features)
    crews = [
        Crew(fleet, it, number, stage.random(f"{it.name}/{number}"))
        for it in fleet.members
        for number in (0, 1)
    ]
    watchers = [Watcher(fleet, stage.replicas[name], stage.random(f"watch/{name}")) for name in WATCHED]
    for _ in range(max(1, round(stage.options.seconds / ROUND_SECONDS))):
        if not reach_checkpoint(chief, features):
            return
        fleet.doomed = None if plot.scraps_every_van else chief.chance.choice(fleet.depots)
        for depot in fleet.depots if plot.restores_all_depots else []:
            fleet.posts[depot].drop_copies()
            chief.copy(depot)
        for crew in crews:
            step = partial(use_any, features, crew) if features and crew.number else crew.step
            stage.repeat(crew.replica, step, 0.25)
        for watcher in watchers:
            stage.repeat(watcher.replica, watcher.step, 0.75)
        make_trouble(operators, ROUND_SECONDS)
        stage.rest()
    reach_checkpoint(chief, features)


def run(stage: Stage) -> None:
    _play(stage, Plot(EVERYDAY | OF_MEMBERS | {"replace": 1}), {})


def run_by_field(stage: Stage) -> None:
    _play(stage, Plot(EVERYDAY | OF_MEMBERS | {"replace": 1}, by_field=True), {})


def run_restoring_all_depots(stage: Stage) -> None:
    _play(stage, Plot(EVERYDAY | OF_MEMBERS, restores_all_depots=True), {})


def run_restoring_all_depots_with_devices(stage: Stage) -> None:
    _play(stage, Plot(EVERYDAY | OF_MEMBERS, restores_all_depots=True, has_devices=True), {})


def _play_on_own_disks(stage: Stage, plot: Plot) -> None:
    with cached_disks(stage, plot.dials) as disks:
        if disks:
            _play(stage, plot, disks)


def run_on_bad_machines(stage: Stage) -> None:
    _play_on_own_disks(stage, Plot(EVERYDAY | OF_MACHINES, starts_empty=True))


def run_scrapping_vans(stage: Stage) -> None:
    _play(stage, Plot(OF_SLIPS, has_devices=True, scraps_every_van=True), {})


def run_every_feature(stage: Stage) -> None:
    _play(
        stage,
        Plot(EVERYDAY | OF_MEMBERS | {"replace": 1, "scrap": 4}, has_devices=True, has_every_feature=True),
        {},
    )


def run_every_feature_on_bad_disks(stage: Stage) -> None:
    _play_on_own_disks(
        stage, Plot(EVERYDAY | OF_DISKS | {"rekey": 1.5}, has_devices=True, has_every_feature=True)
    )
