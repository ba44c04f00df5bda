"""Draws the README's chart: cd benches && python -m suite.plot results.json ../docs/peers.svg"""

import json
import sys
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.lines import Line2D

Tables = dict[str, dict[str, dict[str, list[float]]]]

# Each peer's column in the tables of one replica, and in those of bytes.
PEERS = {"DoltLite": ("doltlite", "DoltLite"), "SQLite": ("sqlite", "SQLite patchset")}
BYTES = {"Bytes to send one large commit": "wire", "Bytes to send 160 small commits": "small commits"}
RATES = {
    "Import": "import_per_s",
    "Scan": "scan_per_s",
    "Uniform point reads": "uniform_reads_per_s",
    "Durable saves, one writer": "writers_1_saves_per_s",
    "Durable saves, 64 writers": "writers_64_saves_per_s",
}
HELD_OUT = {"inspections", "tags"}
BETTER, WORSE, INK = "#1a7f64", "#c8501e", "#24292f"


def ratios(tables: Tables, measure: str, peer: str) -> dict[str, float]:
    """How many times better Larch is, on each shape that was measured."""
    engine, tool = PEERS[peer]
    if measure in BYTES:
        rows = tables[BYTES[measure]]
        return {shape: median(row[tool]) / median(row["Larch sends"]) for shape, row in rows.items()}
    rows = {shape: table[RATES[measure]] for shape, table in tables.items() if RATES[measure] in table}
    return {shape: median(row["larch"]) / median(row[engine]) for shape, row in rows.items()}


def draw_peer(axes: Axes, tables: Tables, peer: str) -> None:
    for line, measure in enumerate([*BYTES, *RATES]):
        found = ratios(tables, measure, peer)
        least, most = min(found.values()), max(found.values())
        axes.hlines(line, least, most, color="#d0d7de", linewidth=2, zorder=1)
        for shape, ratio in found.items():
            colour = BETTER if ratio >= 1 else WORSE
            if shape in HELD_OUT:
                axes.plot(ratio, line, "D", color="white", markeredgecolor=colour, markersize=5, zorder=4)
            else:
                axes.plot(ratio, line, "o", color=colour, markersize=6)
        label = f"{least:.0f}" if least >= 10 else f"{least:#.2g}"
        axes.text(least / 1.25, line, label, ha="right", va="center", color=BETTER if least >= 1 else WORSE)
    axes.axvspan(0.03, 1, color=WORSE, alpha=0.07, linewidth=0, zorder=0)
    axes.set(xscale="log", xlim=(0.03, 600), title=f"Larch over {peer}")
    axes.set_xticks([0.1, 1, 10, 100], ["0.1", "equal", "10", "100"])
    axes.tick_params(which="both", length=0)
    axes.spines[:].set_visible(False)


def draw(tables: Tables, path: Path) -> None:
    plt.rcParams.update({"font.size": 10, "text.color": INK, "svg.hashsalt": "larch"})
    figure, panels = plt.subplots(1, len(PEERS), figsize=(9.5, 3.9), sharey=True, layout="constrained")
    for axes, peer in zip(panels, PEERS, strict=True):
        draw_peer(axes, tables, peer)
    labels = [*BYTES, *RATES]
    panels[0].set_yticks(range(len(labels)), labels)
    panels[0].set_ylim(len(labels) - 0.5, -0.5)
    marks = [
        Line2D([], [], marker="o", linestyle="", color=INK, label="One shape of record"),
        Line2D(
            [], [], marker="D", linestyle="", color=INK, fillstyle="none", label="A shape never tuned for"
        ),
    ]
    figure.legend(handles=marks, loc="outside lower center", ncols=2, frameon=False)
    figure.suptitle(
        "How many times better Larch is. It loses in the shade, and each number is its worst shape"
    )
    # An opaque background keeps it legible on dark pages.
    figure.savefig(path, facecolor="white", metadata={"Date": None})


if __name__ == "__main__":
    draw(json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2]))
