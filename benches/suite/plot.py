"""Draws the plots of docs/evidence/performance.md: python -m suite.plot RESULTS.json FOLDER"""

import json
import sys
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

Rows = dict[str, dict[str, list[float]]]

VERSIONED = ["doltlite", "prolly-map", "prolly-map-4k"]
# Each panel's title, its row, the peers, and the aim.
PANELS = [
    ("Uniform reads, over\nthe best versioned", "uniform_reads_per_s", VERSIONED, 2),
    ("Scans, over\nthe best versioned", "scan_per_s", VERSIONED, 2),
    ("Skewed reads,\nover LMDB", "skewed_reads_per_s", ["lmdb"], 0.7),
]
SHAPES = {
    "scattered": "Parcels",
    "random-keys": "Random keys",
    "text": "Text",
    "wkb": "WKB",
    "tiny": "20 bytes",
    "large": "4 KB",
    "cambridge": "Cambridge",
    "features": "GeoJSON features (held out)",
    "titles": "XML titles (held out)",
}
LARCH, FAINT = "#1b7837", "#999999"


def one_replica(results: dict[str, Rows], path: Path) -> None:
    figure, panels = plt.subplots(1, len(PANELS), figsize=(10, 3.6), sharey=True, layout="constrained")
    for axes, (title, name, peers, aim) in zip(panels, PANELS, strict=True):
        rows = [results[shape][name] for shape in SHAPES]
        ratios = [median(row["larch"]) / max(median(row[peer]) for peer in peers) for row in rows]
        colours = [LARCH if ratio >= aim else FAINT for ratio in ratios]
        axes.bar_label(axes.barh(list(SHAPES.values()), ratios, color=colours), fmt="%.2f", padding=2)
        axes.axvline(aim, color="black", linestyle="--", linewidth=1)
        axes.set(title=title, xlim=(0, 1.2 * max(ratios)))
    panels[0].invert_yaxis()
    figure.supxlabel("Larch's rate over the peer's. The dashed line is the aim", size=10)
    figure.savefig(path, dpi=110)


def wire(rows: Rows, path: Path) -> None:
    figure, panels = plt.subplots(
        1, len(rows), figsize=(10, 3), sharex=True, sharey=True, layout="constrained"
    )
    for axes, (name, row) in zip(panels, rows.items(), strict=True):
        tools = ["Larch sends", "SQLite patchset", "zstd against old", "zstd", "git", "rsync"]
        ratios = [median(row[tool]) for tool in tools]
        axes.bar_label(axes.barh(tools, ratios, color=[LARCH] + [FAINT] * 5), fmt="%.3g", padding=2)
        axes.set(title=name, xscale="log", xlim=(0.002, 100))
    panels[0].invert_yaxis()
    figure.supxlabel("Bytes on the wire over raw bytes of the change (log scale; less is better)", size=10)
    figure.savefig(path, dpi=110)


if __name__ == "__main__":
    results, folder = json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2])
    one_replica(results, folder / "one-replica.png")
    wire(results["wire"], folder / "wire.png")
