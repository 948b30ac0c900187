"""The conversion of cells, which needs no cluster."""

import re
from pathlib import Path

import numpy
import pandas
import pytest

from mobula.spec import format_table

converters = pytest.mark.parametrize("convert", [list, pandas.DataFrame])


@converters
@pytest.mark.parametrize("missing", [None, float("nan"), numpy.float32("nan"), pandas.NA, pandas.NaT])
def test_missing_value_is_empty(convert, missing):
    rows = [{"a": False, "b": numpy.float32(0.1), "c": missing}]
    assert format_table(convert(rows)).replace('"', "") == "a,b,c\r\nFalse,0.1,\r\n"


@converters
@pytest.mark.parametrize("cell", [["x"], ("x",), {"x"}, {"x": 1}, b"x", numpy.array([1, 2])])
def test_cell_must_be_a_scalar(convert, cell):
    with pytest.raises(TypeError, match=type(cell).__name__):
        format_table(convert([{"a": cell}]))


def test_columns_must_have_one_level():
    frame = pandas.DataFrame({"sample": ["s1"], "depth": [1]}).groupby("sample").agg({"depth": ["max"]})
    with pytest.raises(ValueError, match="2 levels"):
        format_table(frame.reset_index())


def test_named_levels_of_the_index_are_columns():
    frame = pandas.DataFrame({"a": [1], "b": [2.5]}).set_index("a", append=True)
    assert format_table(frame) == "a,b\r\n1,2.5\r\n"
    assert format_table(frame.reset_index("a").set_index(["a", "b"], drop=False)) == "a,b\r\n1,2.5\r\n"


def test_manual_reads_a_sheet_as_written(tmp_path, monkeypatch):
    manual = (Path(__file__).parents[2] / "docs/python.md").read_text()
    monkeypatch.chdir(tmp_path)
    Path("pairs.csv").write_text("a,b\nNA,007\n")
    table = eval(re.search(r"pandas\.read_csv\(.*?\)", manual)[0])
    assert format_table(table) == "a,b\r\nNA,007\r\n"


@pytest.mark.parametrize("cell", ["chr1 ", " chr1", " ", "\u00a0a", "\u200b"])
def test_padded_cell_of_a_data_frame_is_refused(cell):
    rows = [{"a": "x", "b": cell}]
    with pytest.raises(ValueError, match=r"row 0 of tasks.*to_dict"):
        format_table(pandas.DataFrame(rows))
    assert format_table(rows) == f'"a","b"\r\n"x","{cell}"\r\n'
