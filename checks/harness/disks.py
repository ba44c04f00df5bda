"""Small file systems of the run's own, which fill up or lose power. Mounting them takes root."""

import errno
import os
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

from checks.harness.stage import Stage, eventually


def _run(*command: str | Path) -> None:
    subprocess.run(command, check=True, capture_output=True)


@contextmanager
def _mounted(stage: Stage, path: Path, *source: str | Path) -> Iterator[bool]:
    path.mkdir()
    try:
        _run("mount", *source, path)
    except subprocess.CalledProcessError as refusal:
        stage.record.note("skipped", text=f"cannot mount a file system: {refusal.stderr.decode().strip()}")
        yield False
        return
    try:
        yield True
    finally:
        _run("umount", "--lazy", path)


@contextmanager
def small_disk(stage: Stage, name: str, megabytes: int) -> Iterator[Path | None]:
    path = stage.directory / name
    with _mounted(stage, path, "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs") as mounted:
        yield path if mounted else None


def read_only(stage: Stage, source: Path, path: Path) -> AbstractContextManager[bool]:
    return _mounted(stage, path, "--bind", "-o", "ro", source)


def enlarge(disk: Path, megabytes: int) -> None:
    _run("mount", "-o", f"remount,size={megabytes}m", disk)


def _image(disk: Path) -> Path:
    return disk.with_suffix(".image")


@contextmanager
def cached_disk(stage: Stage, name: str) -> Iterator[Path | None]:
    """An ext4 file system in an image, which gets only what the kernel has written out of its cache."""
    path = stage.directory / name
    _run("/sbin/mkfs.ext4", "-q", "-E", "lazy_itable_init=0", _image(path), "1G")
    with _mounted(stage, path, "-o", "loop,commit=600", _image(path)) as mounted:
        yield path if mounted else None


@contextmanager
def cached_disks(stage: Stage, replicas: Iterable[str]) -> Iterator[dict[str, Path] | None]:
    """One for each of these replicas, which may then fail for want of room."""
    with ExitStack() as mounted:
        disks = {}
        for name in replicas:
            if not (disk := mounted.enter_context(cached_disk(stage, f"disk-of-{name}"))):
                yield None
                return
            disks[name] = disk
            stage.record.note("excuse", name, errors=["disk"])
        yield disks


@contextmanager
def filled(disk: Path) -> Iterator[None]:
    """Takes all the free room for a while."""
    ballast = disk / "ballast"
    with ballast.open("wb") as file:
        taken, bite = 0, 1 << 28
        while bite >= 4096:
            try:
                os.posix_fallocate(file.fileno(), taken, bite)
                taken += bite
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                bite //= 2
    try:
        yield
    finally:
        ballast.unlink()
        # The room is free for others only once the journal says so.
        _run("sync", disk)


@contextmanager
def hung(disk: Path) -> Iterator[None]:
    """Every write to the disk waits for a while. A shell thaws it, even if this process is killed."""
    if not disk.is_mount():
        raise RuntimeError(f"{disk} is not a file system of its own")
    script = 'fsfreeze --freeze "$0" || exit; echo frozen; read -r _; fsfreeze --unfreeze "$0"'
    pipe, path = subprocess.PIPE, {"PATH": f"{os.defpath}:/sbin"}
    with subprocess.Popen(
        ["sh", "-c", f"trap '' PIPE TERM; {script}", disk],
        stdin=pipe,
        stdout=pipe,
        env=path,
        start_new_session=True,
    ) as shell:
        if not (shell.stdout and shell.stdout.readline()):
            raise RuntimeError(f"{disk} cannot be frozen")
        yield


def flush(path: Path) -> None:
    """Writes out all that is cached for the file system that holds `path`."""
    _run("sync", "--file-system", path)


def cut_power(disk: Path) -> None:
    """Mounts the image as it is now, without what is still in the cache. Nothing may be using the disk."""
    image, copy = _image(disk), disk.with_suffix(".copy")
    written = None
    while written != (written := image.stat().st_mtime_ns):
        _run("cp", "--sparse=always", image, copy)
    # A child that another thread is just starting can hold one of the harness's own files open.
    if not eventually(
        lambda: subprocess.run(["umount", disk], capture_output=True, check=False).returncode == 0
    ):
        raise RuntimeError(f"{disk} stays busy")
    copy.replace(image)
    _run("mount", "-o", "loop,commit=600", image, disk)
