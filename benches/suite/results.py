"""Every run's figures, by table, row and column."""

import json
from pathlib import Path
from statistics import median


class Table:
    def __init__(self) -> None:
        self.rows: dict[str, dict[str, list[float]]] = {}

    def add(self, row: str, column: str, value: float) -> None:
        self.rows.setdefault(row, {}).setdefault(column, []).append(value)

    def add_lines(self, column: str, output: bytes) -> None:
        """Takes what `larch-bench` prints."""
        for figure in map(json.loads, output.splitlines()):
            if "column" in figure:
                column = figure["column"]
            else:
                self.add(figure["row"], column, figure["value"])

    def markdown(self, title: str) -> str:
        columns = list(dict.fromkeys(column for row in self.rows.values() for column in row))
        lines = [[title, *columns], ["---"] * (len(columns) + 1)]
        lines += [
            [name, *(cell(row.get(column, [])) for column in columns)] for name, row in self.rows.items()
        ]
        return "\n".join(f"|{'|'.join(line)}|" for line in lines)


class Results:
    def __init__(self) -> None:
        self.tables: dict[str, Table] = {}

    def table(self, name: str) -> Table:
        return self.tables.setdefault(name, Table())

    def save(self, path: Path) -> None:
        path.write_text(json.dumps({name: table.rows for name, table in self.tables.items()}))

    def markdown(self) -> str:
        return "\n\n".join(table.markdown(name) for name, table in self.tables.items())


def number(value: float) -> str:
    for size, suffix in ((1e6, "M"), (1e4, "k")):
        if value >= size * 0.9995:
            return f"{value / (1e6 if suffix == 'M' else 1e3):.3g}{suffix}"
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def cell(values: list[float]) -> str:
    """The median, then the range."""
    if len(values) < 2:
        return "".join(map(number, values))
    return f"{number(median(values))} ({number(min(values))} to {number(max(values))})"
