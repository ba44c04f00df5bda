groups:
  - name: larch
    rules:
      - alert: LarchDown
        expr: up{job="larch"} == 0
        for: 5m
        annotations: { summary: "The replica does not answer, or its token was rotated" }
      - alert: LarchUnhealthy
        expr: larch_healthy == 0
        for: 5m
        annotations: { summary: "Work is failing, data is damaged or the disk is full; the status page says which" }
      - alert: LarchWarnings
        expr: larch_warnings > 0
        for: 1h
        annotations: { summary: "Something waits for an operator, such as a barred commit; the status page says what" }
      - alert: LarchDiskLow
        expr: larch_disk_free_bytes < 0.2 * larch_disk_used_bytes
        for: 30m
        annotations: { summary: "Free space is under a fifth of the replica's size" }
      - alert: LarchAttachmentsDiskLow
        expr: larch_attachment_free_bytes < 0.2 * sum without (place) (larch_attachment_bytes)
        for: 30m
        annotations: { summary: "Free space on the volume for attachments is under a fifth of their size" }
      - alert: LarchCommitsWaiting
        expr: larch_waiting_commits > 0
        for: 24h
        annotations: { summary: "Commits have waited a day for others that may be lost" }
      - alert: LarchWorkHeld
        expr: larch_held_commits > 0 and on (instance) larch_info{role="depot"}
        for: 5m
        annotations: { summary: "A crew's work waits for review; the status page shows it" }
      - alert: LarchManyDeletions
        expr: larch_member_tonight_deleted_keys > 5000 and on (instance) larch_info{role="depot"}
        annotations: { summary: "{{ $labels.member }} has deleted {{ $value }} keys tonight, and they are in mainline" }
      - alert: LarchConflictsPilingUp
        expr: delta(larch_conflicts[1d]) > 10000 and on (instance) larch_info{role="depot"}
        annotations: { summary: "A day has brought many conflicts; the status page counts them by author and field" }
      - alert: LarchDepotPaused
        expr: larch_links_paused == 1 and on (instance) larch_info{role="depot"}
        for: 30m
        annotations: { summary: "The depot's links are paused, so no van can sync with it; `larch resume` ends that" }
      - alert: LarchAttachmentsOnOneDepot
        expr: larch_attachments{place="on_one_depot"} > 0 and on (instance) larch_info{role="depot"}
        for: 24h
        annotations: { summary: "For a day there have been attachments that only this depot has; the status page says why" }
      - alert: LarchAttachmentsDamaged
        expr: larch_damaged_attachments > 0
        for: 1h
        annotations: { summary: "Attachments are damaged or missing, and no peer has mended them" }
      - alert: LarchNotMerging
        expr: larch_inbox_commits > larch_waiting_commits + larch_held_commits and changes(larch_mainline_commits[15m]) == 0 and on (instance) larch_info{role="depot"}
        for: 15m
        annotations: { summary: "Commits are ready, and mainline has not moved" }
      - alert: LarchDepotCutOff
        expr: larch_out_of_touch_timestamp_seconds
        for: 30m
        annotations: { summary: "Depot {{ $labels.member }} is out of touch, so this one cannot tell which vans are away" }
      - alert: LarchVanAway
        expr: time() - max by (member) (larch_member_seen_timestamp_seconds{role="van"}) > 3 * 86400 and on () (larch_info{role="depot"} unless on (instance) ALERTS{alertname="LarchDepotCutOff", alertstate="firing"})
        annotations: { summary: "No depot has seen {{ $labels.member }} for three days" }
      - alert: LarchVanNeverSeen
        expr: max by (member) (larch_member_connected{role="van"} and on (instance) larch_info{role="depot"} unless on (instance) ALERTS{alertname="LarchDepotCutOff", alertstate="firing"}) unless on (member) larch_member_seen_timestamp_seconds
        for: 3d
        annotations: { summary: "For three days, no depot has ever seen {{ $labels.member }}" }
      - alert: LarchWorkUndelivered
        expr: larch_undelivered_commits > 0 and on (instance) larch_info{role="depot"}
        for: 12h
        annotations: { summary: "A van has offered work that has not arrived; the status page says which" }
