import io
import random
from pathlib import Path

import larchdb
import pytest

PHOTO = random.Random(1).randbytes(3_000_000)


def test_a_file_object_goes_to_the_depot_and_to_a_van_that_asks(
    depot: larchdb.Replica, tmp_path: Path
) -> None:
    with depot.serve(listen="127.0.0.1:0") as server:
        assert server.address
        crew, other = (
            larchdb.clone(server.address, tmp_path / it, depot.invite(it)) for it in ("van-1", "van-2")
        )
        reference = crew.branch().attach("106-1/photo", io.BytesIO(PHOTO))
        assert crew.attachments.status().undelivered == (1, len(PHOTO))
        with pytest.raises(larchdb.PeerError, match="no peer in reach has it"):
            other.attachments.open(reference)
        crew.sync(server.address)
        other.sync(server.address)

        references = other.branch().attachments(prefix="106-")
        assert references == {b"106-1/photo": reference}
        assert other.attachments.fetch(references.values()).fetched == (1, len(PHOTO))
    with other.branch().attachment("106-1/photo") as file:
        assert file.read(10) == PHOTO[:10]
        file.seek(-100_000, io.SEEK_END)
        assert file.read() == PHOTO[-100_000:]
    other.attachments.cache_limit = 0
    assert other.attachments.status().cached == (0, 0)

    depot.attachments.purge(depot.branch()["106-1/photo"])
    with pytest.raises(larchdb.NotFoundError, match="purged"):
        depot.branch().attachment("106-1/photo")


def test_a_file_that_fails_saves_nothing(main: larchdb.Branch, tmp_path: Path) -> None:
    class Failing(io.BytesIO):
        def read(self, size: int | None = -1, /) -> bytes:
            return super().read(size) or bytes(1 // 0)

    with pytest.raises(ZeroDivisionError):
        main.attach("photo", Failing(PHOTO))
    (tmp_path / "empty").touch()
    with (tmp_path / "empty").open() as text, pytest.raises(larchdb.InvalidError, match="'rb'"):
        main.attach("photo", text)  # type: ignore[arg-type]
    with pytest.raises(larchdb.InvalidError):
        main.attach("k" * 2000, io.BytesIO(PHOTO * 4))
    with pytest.raises(KeyError):
        main.attachment("photo")
    main.attach("photo", tmp_path / "empty")
    assert main.attachment("photo").read() == b""


def test_a_file_over_the_limit_is_refused_unread(main: larchdb.Branch, tmp_path: Path) -> None:
    with open(tmp_path / "film", "wb") as sparse:
        sparse.truncate((16 << 30) + 1)
    with open(tmp_path / "film", "rb") as file:
        with pytest.raises(larchdb.InvalidError, match="16 GiB"):
            main.attach("film", file)
        assert file.tell() == 0


def test_an_attachment_in_conflict_is_not_opened_as_if_settled(
    depot: larchdb.Replica, main: larchdb.Branch
) -> None:
    depot.create_branch("rival").attach("deed", io.BytesIO(b"theirs"))
    main.attach("deed", io.BytesIO(b"ours"))
    main.merge("rival")
    with pytest.raises(larchdb.ConflictError):
        main.attachment("deed")
    deed = main["deed"]
    assert isinstance(deed, larchdb.Conflicted)
    assert {depot.attachments.open(it.value or b"").read() for it in deed.sides} == {b"ours", b"theirs"}
