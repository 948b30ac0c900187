"""The phases of a job, and its table of tasks."""

import io
import os
import re
import sys
import unicodedata
from collections.abc import Iterable, Iterator, Mapping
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

    @property
    def columns(self) -> Any: ...

    def items(self) -> Iterable[tuple[Any, Any]]: ...


Table = DataFrame | Iterable[Mapping[str, object]]


def format_value(value: object) -> str:
    """Return the text of a variable. None, NaN, and pandas' NA and NaT are empty."""
    if isinstance(value, os.PathLike) or (isinstance(value, Iterable) and not isinstance(value, str)):
        raise TypeError(f"a variable is text or a number, not {type(value).__name__}: {value!r:.100}")
    # A comparison with NA has no truth value.
    is_missing = value is None or value is getattr(sys.modules.get("pandas"), "NA", None) or value != value
    return "" if is_missing else str(value)


def format_table(table: Table) -> str:
    """Return the CSV text of table.

    The values of mappings are exact, so they are quoted. A DataFrame has usually been read from a sheet, so its cells
    are quoted as a spreadsheet quotes them, and the service applies its rules for comments and lone quotes.
    A padded cell that needs no quotes is refused, since the DataFrame does not tell whether the sheet had quoted it.
    """
    lines = _iterate_data_frame(table) if isinstance(table, DataFrame) else _iterate_mappings(table)
    needs_quotes = re.compile(r'[,;\t"\r\n]' if isinstance(table, DataFrame) else "").search
    text = io.StringIO()
    index = -1
    for index, line in enumerate(lines):
        cells = [format_value(value) for value in line]
        # The service skips such a line, as a blank one of a spreadsheet. Its task would be missing.
        if not "".join(cells).strip():
            raise ValueError(f"row {index - 1} of tasks has only empty cells" if index else "tasks has no column names")
        for cell in cells if index else ():
            if _is_padded(cell) and not needs_quotes(cell):
                raise ValueError(
                    f"row {index - 1} of tasks has the cell {cell!a:.100} with a space or an invisible character at "
                    'its start or end; strip it, or pass tasks=frame.to_dict("records") to keep it'
                )
        text.write(",".join('"' + cell.replace('"', '""') + '"' if needs_quotes(cell) else cell for cell in cells))
        text.write("\r\n")
    if index < 1:
        raise ValueError("tasks has no rows")
    return text.getvalue()


def _is_padded(cell: str) -> bool:
    return any(character.isspace() or unicodedata.category(character) == "Cf" for character in cell[:1] + cell[-1:])


def _iterate_data_frame(frame: DataFrame) -> Iterator[Iterable[object]]:
    """Yield the header and then the rows."""
    if frame.columns.nlevels > 1:
        raise ValueError(f"tasks has {frame.columns.nlevels} levels of column names, expected 1: {frame.columns[0]!r}")
    columns = list(frame.items())
    for level, name in reversed(list(enumerate(frame.index.names))):
        values = frame.index.get_level_values(level)
        if name is None:
            # Only row numbers can be dropped. read_csv moves the first column there if a row is longer than the header.
            if len(values) and values.inferred_type != "integer":
                raise ValueError(
                    f"tasks has an unnamed index with the label {values[0]!r:.100}. If the sheet's rows are longer "
                    "than its header, pandas has shifted the columns: correct the sheet. Otherwise name the index, or "
                    "call reset_index(drop=True)"
                )
        # set_index(drop=False) leaves a copy of the column.
        elif not any(other_name == name and values.array.equals(other.array) for other_name, other in columns):
            columns.insert(0, (name, values))
    yield [name for name, _ in columns]
    # The elements of an array keep their type, so the float32 0.1 is not printed as a float64.
    yield from zip(*(column.array for _, column in columns), strict=True)


def _iterate_mappings(rows: Iterable[Mapping[str, object]]) -> Iterator[Iterable[object]]:
    """Yield the header and then the rows."""
    columns = list[str]()
    for index, row in enumerate(rows):
        if not isinstance(row, Mapping):
            raise TypeError(f"tasks must be a pandas DataFrame or have mappings, but row {index} is {row!r:.100}")
        if index == 0:
            yield (columns := list(row))
        if row.keys() != set(columns):
            raise ValueError(f"row {index} of tasks has the columns {list(row)}, and the first has {columns}")
        yield [row[column] for column in columns]
