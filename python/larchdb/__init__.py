"""A versioned, ordered key-value store that feels like a dict with branches.

Start with `init`, `open` or `clone`. A `Replica` is written through a `Branch` and read through a `Snapshot`.
"""

from ._native import MAX_KEY, MAX_VALUE
from ._native import VERSION as __version__
from .branch import Branch
from .errors import (
    ConflictError,
    DamagedError,
    DiskError,
    ExpiredError,
    ForkError,
    HeadMovedError,
    InvalidError,
    LarchError,
    NotFoundError,
    NotHeldError,
    PeerError,
    RefusedError,
)
from .records import (
    Change,
    CheckedIn,
    CheckedOut,
    Collected,
    Commit,
    Conflict,
    Conflicted,
    Exported,
    History,
    Imported,
    Links,
    Mark,
    Member,
    Membership,
    Overnight,
    Provisional,
    Recovered,
    Remaining,
    Side,
    Status,
    Synced,
    Verified,
    Write,
)
from .replica import Replica, clone, init, salvage
from .replica import open as open  # Not in __all__, where `import *` would hide the built-in.
from .scope import Scope
from .server import Server
from .snapshot import Snapshot, Version, check_proof
from .transaction import Transaction
from .watch import Moved, Watch
from .writes import Writes

__all__ = [
    "MAX_KEY",
    "MAX_VALUE",
    "Branch",
    "Change",
    "CheckedIn",
    "CheckedOut",
    "Collected",
    "Commit",
    "Conflict",
    "ConflictError",
    "Conflicted",
    "DamagedError",
    "DiskError",
    "ExpiredError",
    "Exported",
    "ForkError",
    "HeadMovedError",
    "History",
    "Imported",
    "InvalidError",
    "LarchError",
    "Links",
    "Mark",
    "Member",
    "Membership",
    "Moved",
    "NotFoundError",
    "NotHeldError",
    "Overnight",
    "PeerError",
    "Provisional",
    "Recovered",
    "RefusedError",
    "Remaining",
    "Replica",
    "Scope",
    "Server",
    "Side",
    "Snapshot",
    "Status",
    "Synced",
    "Transaction",
    "Verified",
    "Version",
    "Watch",
    "Write",
    "Writes",
    "__version__",
    "check_proof",
    "clone",
    "init",
    "salvage",
]
