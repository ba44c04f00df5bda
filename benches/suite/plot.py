"""Draws the plots of docs/performance.md: python -m suite.plot RESULTS.json FOLDER"""

import json
import sys
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

Rows = dict[str, dict[str, list[float]]]

OPERATIONS = {
    "import_per_s": "Import",
    "disk_mb": "Size on disk",
    "scattered_save_and_commit_ms": "Save and commit a day, scattered",
    "clustered_save_and_commit_ms": "Save and commit a day, clustered",
    "single_saves_per_s": "Single saves, 1 thread",
    "concurrent_saves_per_s": "Single saves, 16 threads",
    "uniform_reads_per_s": "Point reads, uniform",
    "skewed_reads_per_s": "Point reads, skewed",
    "cached_uniform_reads_per_s": "Point reads, all cached",
    "scan_per_s": "Scan",
    "cached_scan_per_s": "Scan, all cached",
    "scattered_diff_ms": "Diff, scattered",
    "clustered_diff_ms": "Diff, clustered",
    "scattered_merge_ms": "Merge, scattered",
    "clustered_merge_ms": "Merge, clustered",
    "collect_s": "Collect",
}
VERSIONED = ["doltlite", "prolly-map", "prolly-map-4k"]
LARCH, PEER, FAINT = "#1b7837", "#762a83", "#999999"


def advantage(rows: Rows, name: str, peers: list[str]) -> float | None:
    """How many times better Larch is than the best of `peers`."""
    # A store without commits has only the save.
    row = rows[name.replace("_and_commit", "")] | rows[name]
    ratios = [median(row["larch"]) / median(row[peer]) for peer in peers if peer in row]
    return min((ratio if name.endswith("per_s") else 1 / ratio for ratio in ratios), default=None)


def one_replica(rows: Rows, path: Path) -> None:
    figure, axes = plt.subplots(figsize=(8, 5.5), layout="constrained")
    series = [("the best versioned peer", VERSIONED, LARCH, "o"), ("redb", ["redb"], PEER, "x")]
    for label, peers, colour, marker in series:
        points = [(x, y) for y, name in enumerate(OPERATIONS) if (x := advantage(rows, name, peers))]
        axes.scatter([x for x, _ in points], [y for _, y in points], c=colour, marker=marker, label=label)
    axes.axvline(1, color="black", linewidth=1)
    axes.axvline(2, color=FAINT, linestyle="--", linewidth=1)
    axes.set_xscale("log")
    axes.set_xticks([1, 2, 5, 10, 20, 50], ["1", "2", "5", "10", "20", "50"])
    axes.set_yticks(range(len(OPERATIONS)), list(OPERATIONS.values()))
    axes.invert_yaxis()
    axes.grid(axis="y", alpha=0.3)
    axes.set(xlabel="Times better (left of 1, Larch loses)", title="One replica, 5 million keys")
    axes.legend(title="Larch against")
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
    one_replica(results["replica"], folder / "one-replica.png")
    wire(results["wire"], folder / "wire.png")
