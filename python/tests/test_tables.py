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


@pytest.fixture
def read_sheet(tmp_path, monkeypatch):
    """Read a sheet's text with the manual's recipe."""
    manual = (Path(__file__).parents[2] / "docs/python.md").read_text()
    monkeypatch.chdir(tmp_path)

    def read(text):
        Path("pairs.csv").write_text(text)
        return eval(re.search(r"pandas\.read_csv\(.*?\)", manual)[0])

    return read


def test_manual_reads_a_sheet_as_written(read_sheet):
    assert format_table(read_sheet("a,b\nNA,007\n")) == "a,b\r\nNA,007\r\n"


@pytest.mark.parametrize("sheet", ["a,b\ns1,x,\n", "a,b\n0,x,\n1,y,\n", "a,b\n1,x,y,z\n", "Title\na,b\ns1,x\n"])
def test_sheet_with_rows_longer_than_its_header_is_refused(read_sheet, sheet):
    with pytest.raises(ValueError, match="shifted the columns"):
        format_table(read_sheet(sheet))


def test_row_numbers_of_a_selection_are_dropped():
    frame = pandas.DataFrame({"a": ["x", "y", "z"]})
    assert format_table(pandas.concat([frame[frame.a > "x"], frame[:1]])) == "a\r\ny\r\nz\r\nx\r\n"


@pytest.mark.parametrize("cell", ["chr1 ", " chr1", " ", "\u00a0a", "\u200b"])
def test_padded_cell_of_a_data_frame_is_refused(cell):
    rows = [{"a": "x", "b": cell}]
    with pytest.raises(ValueError, match=r"row 0 of tasks.*to_dict"):
        format_table(pandas.DataFrame(rows))
    assert format_table(rows) == f'"a","b"\r\n"x","{cell}"\r\n'
