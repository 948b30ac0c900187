"""The Python client of Mobula. See docs/python.md."""

from importlib import import_module
from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .client import Client as Client
    from .errors import ApiError as ApiError
    from .errors import ChecksumError as ChecksumError
    from .errors import JobFailedError as JobFailedError
    from .errors import MobulaError as MobulaError
    from .errors import UnreachableError as UnreachableError
    from .job import Job as Job
    from .job import print_progress as print_progress
    from .spec import Map as Map
    from .spec import Reduce as Reduce
    from .spec import ReduceFiles as ReduceFiles
    from .spec import Worker as Worker

PACKAGE_DIRECTORY = Path(__file__).parent
"""As an asset, it lets a worker import mobula.worker in an image that lacks this package."""

_NAMES_BY_MODULE = {
    "client": ["Client"],
    "errors": ["ApiError", "ChecksumError", "JobFailedError", "MobulaError", "UnreachableError"],
    "job": ["Job", "print_progress"],
    "spec": ["Map", "Reduce", "ReduceFiles", "Worker"],
}

if not TYPE_CHECKING:
    __all__ = ["PACKAGE_DIRECTORY"] + [name for names in _NAMES_BY_MODULE.values() for name in names]

    def __getattr__(name):
        # mobula.worker must load without botocore, which an image may lack and which would slow each worker's start.
        for module, names in _NAMES_BY_MODULE.items():
            if name in names:
                return getattr(import_module(f".{module}", __name__), name)
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
