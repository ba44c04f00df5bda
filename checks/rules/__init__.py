"""The promises, as pure functions from a record to its breaches."""

from collections.abc import Callable, Iterator

from checks.rules import (
    chains,
    conflicts,
    delivery,
    durable,
    features,
    health,
    land,
    linearizable,
    turmoil,
    versions,
    watches,
    waves,
)
from checks.rules.common import Record

Rule = Callable[[Record], Iterator[str]]

RULES: list[Rule] = [
    durable.no_read_lacks_an_earlier_save,
    durable.saves_reach_the_final_mainline,
    durable.reads_show_only_what_was_saved,
    durable.no_read_mixes_saves,
    waves.no_read_shows_part_of_a_step,
    waves.no_step_is_taken_back,
    linearizable.registers_are_linearizable,
    versions.equal_contents_have_equal_roots,
    versions.equal_commits_give_equal_mainlines,
    versions.reads_name_their_origin,
    versions.all_end_alike,
    conflicts.shared_keys_hold_their_latest_writes,
    conflicts.conflicts_are_reported,
    delivery.delivered_work_outlives_its_van,
    delivery.a_current_van_has_what_its_depot_had,
    watches.resumed_watches_miss_nothing,
    turmoil.only_saved_values_show,
    turmoil.own_writes_show,
    turmoil.no_stale_reads,
    turmoil.guards_hold,
    turmoil.plain_writes_settle_nothing,
    turmoil.only_guards_and_conflicts_refuse_writes,
    turmoil.saves_are_whole,
    turmoil.nothing_is_lost,
    turmoil.nothing_comes_back,
    turmoil.mainline_keeps_its_commits,
    turmoil.current_means_current,
    turmoil.one_name_one_content,
    features.wipes_wait_for_a_decision,
    features.attachments_read_as_they_were_attached,
    features.attachments_last_until_they_are_purged,
    features.only_a_revoked_key_is_refused_an_attachment,
    features.land_is_covered_once,
    features.splits_stand_until_a_crew_chooses,
    land.strips_are_covered_once,
    land.fields_stand_until_they_are_replaced,
    chains.reads_are_what_their_saves_made,
    chains.reads_have_what_their_saves_replaced,
    chains.reads_never_go_back,
    chains.current_replicas_have_what_the_depots_had,
    chains.no_save_is_lost,
    chains.history_has_every_save,
    health.nothing_fails_without_a_cause,
    health.unfinished_clones_answer_no_reads,
    health.claims_hold,
]


def judge(record: Record, rules: list[Rule] = RULES) -> dict[str, list[str]]:
    """The breaches of each rule that has any."""
    return {rule.__name__: breaches for rule in rules if (breaches := list(rule(record)))}
