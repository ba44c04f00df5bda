"""Serving a replica in the background."""

from typing import Self

from . import _native
from .errors import InvalidError


class Server:
    """Keeps a replica in sync on background threads, until it is stopped or no longer referenced."""

    def __init__(self, server: _native.Server) -> None:
        self._server = server

    @property
    def address(self) -> str:
        """The `host:port` that it listens on."""
        if self._server.address is None:
            raise InvalidError("this server only dials; give serve() an address to listen on")
        return self._server.address

    def problems(self) -> list[str]:
        """The last 100 refusals and failures, oldest first. The server retries what failed."""
        return self._server.problems()

    def stop(self) -> None:
        """Closes its links. Transfers that this cuts resume next time."""
        self._server.stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()
