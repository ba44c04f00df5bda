"""Large files that stay out of the tree."""

import io
import os
from collections.abc import Iterable
from typing import TYPE_CHECKING, Protocol

from . import _native
from .errors import InvalidError
from .records import AttachmentStatus, Data, Fetched

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

_PART = 1 << 20


class Readable(Protocol):
    """A file that is open for reading bytes."""

    def read(self, size: int, /) -> bytes: ...


def attach(branch: _native.Branch, key: Data, file: Readable | str | os.PathLike[str]) -> str:
    if isinstance(file, str | os.PathLike):
        with open(file, "rb") as opened:
            return attach(branch, key, opened)
    if not hasattr(file, "read"):
        raise InvalidError("attach takes a path or a file object; wrap bytes in io.BytesIO")
    upload = branch.attach(key, _bytes_left(file))
    try:
        while True:
            part: object = file.read(_PART)
            # None would mean that no bytes are ready yet, and must not be taken for the end.
            if not isinstance(part, bytes | bytearray):
                raise InvalidError("the file must be open for blocking reads of bytes, as with mode 'rb'")
            if not part or not upload.write(bytes(part)):
                return upload.finish()
    finally:
        upload.abandon()


def _bytes_left(file: Readable) -> int:
    """0 if that cannot be told without reading."""
    if isinstance(file, io.BufferedReader) and isinstance(file.raw, io.FileIO) and file.seekable():
        return max(0, os.fstat(file.fileno()).st_size - file.tell())
    return 0


def _text(reference: str | bytes) -> str:
    return reference if isinstance(reference, str) else reference.decode(errors="replace")


class _Pieces(io.RawIOBase):
    def __init__(self, download: _native.Download, size: int) -> None:
        self._download: _native.Download | None = download
        self._size, self._position = size, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        position = offset + {os.SEEK_SET: 0, os.SEEK_CUR: self._position, os.SEEK_END: self._size}[whence]
        if position < 0:
            raise InvalidError("cannot seek before the start of an attachment")
        self._position = position
        return position

    def _take(self, most: int) -> bytes:
        if self._download is None:
            raise InvalidError("the attachment is closed")
        part = self._download.read_at(self._position, most)
        self._position += len(part)
        return part

    def readinto(self, buffer: "WriteableBuffer", /) -> int:
        view = memoryview(buffer).cast("B")
        part = self._take(min(len(view), _PART))
        view[: len(part)] = part
        return len(part)

    def readall(self) -> bytes:
        return self._take(self._size)

    def close(self) -> None:
        self._download = None
        super().close()


class Attachments:
    """A replica's attachments, by their references: the values of the keys that they were attached to.

    `address` names a replica to ask for what is not here. The default is the links of the process that
    serves this one, or else the depots that it knows. If none has it, `PeerError` is raised.
    """

    def __init__(self, replica: _native.Replica) -> None:
        self._replica = replica

    def open(self, reference: str | bytes, *, address: str | None = None) -> io.BufferedReader:
        """Opens one as a binary file, and first fetches it if it is not here."""
        return io.BufferedReader(_Pieces(*self._replica.open_attachment(_text(reference), address)))

    def fetch(self, references: Iterable[str | bytes], *, address: str | None = None) -> Fetched:
        """Brings some into the cache, to read where there is no link."""
        return self._replica.fetch_attachments([_text(it) for it in references], address)

    def purge(self, reference: str | bytes) -> None:
        """On a depot: destroys one's bytes on every replica, for good. The reference stays."""
        self._replica.purge_attachment(_text(reference))

    def status(self) -> AttachmentStatus:
        """Where they are."""
        return self._replica.attachment_status()

    @property
    def cache_limit(self) -> int:
        """The most bytes that the cache keeps."""
        return self._replica.attachment_cache(None)

    @cache_limit.setter
    def cache_limit(self, limit: int) -> None:
        self._replica.attachment_cache(limit)
