"""The phases of a job, and its table of tasks."""

import csv
import io
import os
from collections.abc import Iterable, Mapping
from dataclasses import asdict, dataclass, field
from typing import Any, ClassVar, Protocol, runtime_checkable

from .messages import Limits


@dataclass(frozen=True)
class Phase:
    """limits and image replace the job's in this phase."""

    type: ClassVar[str]
    command: str
    limits: Limits | None = field(default=None, kw_only=True)
    image: str | None = field(default=None, kw_only=True)

    def encode(self) -> dict[str, object]:
        return {"type": self.type} | {name: value for name, value in asdict(self).items() if value is not None}


class Map(Phase):
    """Runs command for each input."""

    type = "map"


class Worker(Phase):
    """A map phase in which one process of command serves many tasks. See mobula.worker."""

    type = "worker"


@dataclass(frozen=True, kw_only=True)
class _GroupedPhase(Phase):
    group_by: str | None = None
    group_by_key: str | None = None


@dataclass(frozen=True, kw_only=True)
class Reduce(_GroupedPhase):
    """Runs command on the previous phase's outputs, concatenated."""

    type = "reduce"
    reducer_count: int | None = None


class ReduceFiles(_GroupedPhase):
    """Runs command on the previous phase's named files, or the inputs, in $MOBULA_INPUT_DIR."""

    type = "reduce-files"


@runtime_checkable
class DataFrame(Protocol):
    """What the client needs of a pandas.DataFrame."""

    @property
    def index(self) -> Any: ...

    def to_csv(self, *, index: bool, quoting: Any) -> str: ...


Table = DataFrame | Iterable[Mapping[str, object]]


def format_value(value: object) -> str:
    """Return the text of a variable. None and NaN are empty."""
    if value is None or (isinstance(value, float) and value != value):
        return ""
    if isinstance(value, os.PathLike) or (isinstance(value, Iterable) and not isinstance(value, str)):
        raise TypeError(f"a variable is text or a number, not {type(value).__name__}: {value!r:.100}")
    return str(value)


def format_table(table: Table) -> str:
    """Return the CSV text of table. Each cell is quoted, so that no separator in it is taken for the table's."""
    if isinstance(table, DataFrame):
        # An index without a name only numbers the rows.
        text = table.to_csv(index=any(name is not None for name in table.index.names), quoting=csv.QUOTE_ALL)
    else:
        text = _format_rows(table)
    # The service skips such a row, as a blank line of a spreadsheet. Its task would be missing.
    for index, line in enumerate(csv.reader(io.StringIO(text, newline=""))):
        if index > 0 and not "".join(line).strip():
            raise ValueError(f"row {index - 1} of tasks has only empty cells")
    return text


def _format_rows(rows: Iterable[Mapping[str, object]]) -> str:
    text, columns = io.StringIO(), list[str]()
    writer = csv.writer(text, quoting=csv.QUOTE_ALL)
    for index, row in enumerate(rows):
        if not isinstance(row, Mapping):
            raise TypeError(f"tasks must be a pandas DataFrame or have mappings, but row {index} is {row!r:.100}")
        if index == 0:
            columns = list(row)
            writer.writerow(columns)
        if row.keys() != set(columns):
            raise ValueError(f"row {index} of tasks has the columns {list(row)}, and the first has {columns}")
        writer.writerow([format_value(row[column]) for column in columns])
    if not columns:
        raise ValueError("tasks has no rows")
    return text.getvalue()
