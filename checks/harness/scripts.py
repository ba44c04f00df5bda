"""Runs a script that gives its verdict as an exit code."""

import os
import re
import signal
import subprocess
import sys
import tempfile
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from checks.harness.replica import ENVIRONMENT

RIGHT, WRONG, NOT_SET_UP = 0, 1, 99
DEFAULT_SECONDS = 120
SECONDS_TO_CLEAN_UP = 20


@dataclass(frozen=True)
class Verdict:
    status: int | None
    """`None` if the time ran out."""
    last_line: str
    is_race: bool


def run_script(script: Path, program: Path) -> Verdict:
    notes = dict(re.findall(r"^# (race|seconds): *(.*)$", script.read_text(), re.MULTILINE))
    imports = os.pathsep.join(filter(None, [str(Path(__file__).parents[2]), ENVIRONMENT.get("PYTHONPATH")]))
    environment = ENVIRONMENT | {"LARCH": str(program), "PYTHON": sys.executable, "PYTHONPATH": imports}
    # A pipe would stay open for as long as any process that the script had left behind.
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(
            script,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            env=environment,
            start_new_session=True,
        )
        try:
            status = process.wait(float(notes.get("seconds", DEFAULT_SECONDS)))
        except subprocess.TimeoutExpired:
            status = None
        for ending in (signal.SIGTERM, signal.SIGKILL):
            with suppress(ProcessLookupError, subprocess.TimeoutExpired):
                os.killpg(process.pid, ending)
                process.wait(SECONDS_TO_CLEAN_UP)
        output.seek(0)
        return Verdict(status, output.read().strip().rpartition("\n")[2], "race" in notes)
