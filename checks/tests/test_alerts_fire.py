"""Prometheus evaluates each packaged alert, on a replica with its trouble and on one without."""

import json
import re
import subprocess
from pathlib import Path

import pytest

RULES = Path(__file__).parents[2] / "packaging" / "alerts.yml"
VAN, DEPOT = 'member="van-1",role="van"', 'member="depot-2",role="depot"'
HEALTHY = {
    'up{job="larch"}': "1+0",
    'larch_info{role="depot"}': "1+0",
    "larch_healthy{}": "1+0",
    "larch_disk_free_bytes{}": "100+0",
    "larch_disk_used_bytes{}": "100+0",
    "larch_attachment_free_bytes{}": "100+0",
    'larch_attachment_bytes{place="kept"}': "100+0",
    "larch_waiting_commits{}": "0+0",
    "larch_held_commits{}": "0+0",
    "larch_mainline_commits{}": "7+0",
    f"larch_member_connected{{{VAN}}}": "0+0",
    f"larch_member_seen_timestamp_seconds{{{VAN}}}": "0+300",
}
TROUBLE = {
    "LarchDown": {'up{job="larch"}': "0+0"},
    "LarchUnhealthy": {"larch_healthy{}": "0+0"},
    "LarchWarnings": {"larch_warnings{}": "1+0"},
    "LarchDiskLow": {"larch_disk_free_bytes{}": "19+0"},
    "LarchAttachmentsDiskLow": {"larch_attachment_free_bytes{}": "19+0"},
    "LarchCommitsWaiting": {"larch_waiting_commits{}": "1+0"},
    "LarchWorkHeld": {"larch_held_commits{}": "1+0"},
    "LarchManyDeletions": {f"larch_member_tonight_deleted_keys{{{VAN}}}": "5001+0"},
    "LarchConflictsPilingUp": {"larch_conflicts{}": "0+40"},
    "LarchDepotPaused": {"larch_links_paused{}": "1+0"},
    "LarchAttachmentsOnOneDepot": {'larch_attachments{place="on_one_depot"}': "1+0"},
    "LarchAttachmentsDamaged": {"larch_damaged_attachments{}": "1+0"},
    "LarchNotMerging": {"larch_inbox_commits{}": "1+0"},
    "LarchDepotCutOff": {f"larch_out_of_touch_timestamp_seconds{{{DEPOT}}}": "0+0"},
    "LarchVanAway": {f"larch_member_seen_timestamp_seconds{{{VAN}}}": "0+0"},
    "LarchVanNeverSeen": {'larch_member_connected{member="van-2",role="van"}': "0+0"},
    "LarchWorkUndelivered": {"larch_undelivered_commits{}": "1+0"},
}


def after_four_days(series: dict[str, str], firing: list[str]) -> object:
    inputs = [
        {
            "series": name.replace("{", '{instance="a",'),
            "values": values if "x" in values else f"{values}x1152",
        }
        for name, values in series.items()
    ]
    expected = [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in firing]
    query = 'count by (alertname) (ALERTS{alertstate="firing"})'
    check = {"expr": query, "eval_time": "4d", "exp_samples": expected}
    return {"interval": "5m", "input_series": inputs, "promql_expr_test": [check]}


@pytest.mark.parametrize("alert", re.findall(r"alert: (\w+)", RULES.read_text()))
def test_an_alert_fires_only_for_its_trouble(alert: str, tmp_path: Path) -> None:
    tests = [after_four_days(HEALTHY, []), after_four_days(HEALTHY | TROUBLE[alert], [alert])]
    if alert.startswith("LarchVan"):
        cut_off = HEALTHY | TROUBLE[alert] | TROUBLE["LarchDepotCutOff"]
        tests.append(after_four_days(cut_off, ["LarchDepotCutOff"]))
        now_and_then = dict.fromkeys(TROUBLE["LarchDepotCutOff"], "_x382 0 stale " * 2 + "_x384 0")
        tests.append(after_four_days(HEALTHY | TROUBLE[alert] | now_and_then, [alert]))
    file = tmp_path / "test.json"
    file.write_text(json.dumps({"rule_files": [str(RULES)], "evaluation_interval": "5m", "tests": tests}))
    subprocess.run(["promtool", "test", "rules", file], check=True)
