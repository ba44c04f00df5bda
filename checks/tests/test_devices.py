"""Devices stay true to mainline and lose no write, whatever is killed. `$DEVICE_SEEDS` plays more."""

import os
from contextlib import closing
from pathlib import Path

import pytest

from checks.devices import Devices
from checks.harness.stage import Options, Stage


@pytest.mark.parametrize("seed", range(int(os.environ.get("DEVICE_SEEDS", "2"))))
def test_a_device_equals_its_ranges_and_loses_no_write(seed: int, program: Path, tmp_path: Path) -> None:
    with closing(Stage(tmp_path / "fleet", Options(program, seed, 0, ["cli"]))) as stage:
        fleet = Devices(stage)
        fleet.play(120)
        fleet.settle()
    assert fleet.saves > 10 and fleet.refusals > 0 and fleet.slices > 10
