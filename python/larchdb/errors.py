"""What can go wrong. Unless the disk itself failed, a call that raises one of these changed nothing."""


class LarchError(Exception):
    """The base of every error from Larch."""


class InvalidError(LarchError, ValueError):
    """The input or the request is wrong."""


class NotFoundError(LarchError, LookupError):
    """The replica, branch, tag or commit is not here. An absent key is a plain `KeyError`."""


class ExpiredError(NotFoundError):
    """A watch cannot resume, since its cursor's version is no longer kept. Read the branch afresh."""


class NotHeldError(LarchError):
    """The keys are outside the ranges that this replica holds. They may exist, so this is no `KeyError`."""


class HeadMovedError(LarchError):
    """The branch is not at the stamp or root that the save expected."""


class ConflictError(LarchError):
    """The write would drop the sides of a conflict, without `resolve=True` or expecting only a root."""


class RefusedError(LarchError):
    """This replica or its peer is not allowed to do that."""


class PeerError(LarchError):
    """A peer could not be reached, or could not supply something."""


class DamagedError(LarchError):
    """Stored data fails its checks."""


class DiskError(LarchError):
    """The disk is full or failing."""


class ForkError(LarchError):
    """This process was forked from one that had opened a replica."""


class ScanWarning(UserWarning):
    """A search has to read every record of some keys. Its answer is right, but an index would be quicker."""
