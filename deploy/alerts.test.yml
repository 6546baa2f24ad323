# Run with `promtool test rules`. Node "slow" saves 5% of its edits in over a second, and node "calm" none. Node "lone" hears no peer.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'tessellate_save_seconds_bucket{instance="slow",le="1"}', values: 0+95x40 }
      - { series: 'tessellate_save_seconds_bucket{instance="slow",le="2.5"}', values: 0+100x40 }
      - { series: 'tessellate_save_seconds_bucket{instance="slow",le="+Inf"}', values: 0+100x40 }
      - { series: 'tessellate_save_seconds_bucket{instance="calm",le="1"}', values: 0+100x40 }
      - { series: 'tessellate_save_seconds_bucket{instance="calm",le="+Inf"}', values: 0+100x40 }
      - { series: 'tessellate_snapshots_overdue{instance="slow"}', values: 2+0x40 }
      - { series: 'tessellate_snapshots_overdue{instance="calm"}', values: 1+0x10 0+0x30 }
      - { series: 'tessellate_ready{instance="lone"}', values: 0+0x40 }
      - { series: 'tessellate_can_vote{instance="lone"}', values: 1+0x40 }
      - { series: 'tessellate_disk_nearly_full{instance="lone"}', values: 0+0x40 }
    alert_rule_test:
      - eval_time: 3m
        alertname: TessellateCutOff
        exp_alerts:
          - exp_labels: { instance: lone, severity: page }
            exp_annotations:
              summary: The node is in touch with too few relays to decide changes. Check its links.
      - eval_time: 15m
        alertname: TessellateSavingIsSlow
        exp_alerts:
          - exp_labels: { instance: slow, severity: page }
            exp_annotations:
              summary: One edit in a hundred takes over a second to be saved. Check the disk and the peers.
      - eval_time: 35m
        alertname: TessellateSnapshotsOverdue
        exp_alerts:
          - exp_labels: { instance: slow, severity: warning }
            exp_annotations:
              summary: Some boards are not getting snapshots, so they take ever more disk and ever longer to open.
  # Node "worn" has each of these troubles, and node "calm" none.
  - interval: 1m
    input_series:
      - { series: 'tessellate_fsync_seconds_bucket{instance="worn",le="0.1"}', values: 0+0x40 }
      - { series: 'tessellate_fsync_seconds_bucket{instance="calm",le="0.1"}', values: 0+60x40 }
      - { series: 'tessellate_fsync_seconds_bucket{instance="worn",le="1"}', values: 0+60x40 }
      - { series: 'tessellate_fsync_seconds_bucket{instance="calm",le="1"}', values: 0+60x40 }
      - { series: 'tessellate_fsync_seconds_bucket{instance="worn",le="+Inf"}', values: 0+60x40 }
      - { series: 'tessellate_fsync_seconds_bucket{instance="calm",le="+Inf"}', values: 0+60x40 }
      - { series: 'tessellate_sync_wait_seconds{instance="worn"}', values: 0+60x40 }
      - { series: 'tessellate_sync_wait_seconds{instance="calm"}', values: 0+0x40 }
      - { series: 'tessellate_flush_wait_seconds{instance="worn"}', values: 0+60x40 }
      - { series: 'tessellate_flush_wait_seconds{instance="calm"}', values: 3+0x40 }
      - { series: 'tessellate_index_runs{instance="worn"}', values: 60+1x40 }
      - { series: 'tessellate_index_runs{instance="calm"}', values: 12+0x30 60+0x9 }
      - { series: 'tessellate_disk_headroom_bytes{instance="worn"}', values: 900-1x40 }
      - { series: 'tessellate_disk_headroom_bytes{instance="calm"}', values: 900+0x40 }
      - { series: 'tessellate_disk_size_bytes{instance="worn"}', values: 1000+0x40 }
      - { series: 'tessellate_disk_size_bytes{instance="calm"}', values: 1000+0x40 }
      - { series: 'tessellate_certificate_expiry_timestamp_seconds{instance="worn"}', values: 86400+0x40 }
      - { series: 'tessellate_certificate_expiry_timestamp_seconds{instance="calm"}', values: 5000000+0x40 }
      - { series: 'tessellate_refusals_by_reason_total{instance="worn",reason="too_fast"}', values: 0+6000x40 }
      - { series: 'tessellate_refusals_by_reason_total{instance="calm",reason="user_blocked"}', values: 0+6000x40 }
    alert_rule_test:
      - eval_time: 35m
        alertname: TessellateDiskIsSlow
        exp_alerts:
          - exp_labels: { instance: worn, severity: warning }
            exp_annotations:
              summary: One write in ten waits over 100 ms for the disk.
      - eval_time: 35m
        alertname: TessellateDiskIsStuck
        exp_alerts:
          - exp_labels: { instance: worn, severity: page }
            exp_annotations:
              summary: The disk has not finished a sync for ten seconds.
      - eval_time: 35m
        alertname: TessellateStoreCannotFlush
        exp_alerts:
          - exp_labels: { instance: worn, severity: page }
            exp_annotations:
              summary: The store has finished no flush for a minute, so the node will refuse edits. Check the disk.
      - eval_time: 35m
        alertname: TessellateCompactionIsBehind
        exp_alerts:
          - exp_labels: { instance: worn, severity: warning }
            exp_annotations:
              summary: The store is written faster than it is compacted, which slows reads. Add a node or a faster disk.
      - eval_time: 35m
        alertname: TessellateDiskFillsUp
        exp_alerts:
          - exp_labels: { instance: worn, severity: warning }
            exp_annotations:
              summary: The disk has under a tenth left, or will be full within a day. Add a node or more space.
      - eval_time: 35m
        alertname: TessellateCertificateExpires
        exp_alerts:
          - exp_labels: { instance: worn, severity: warning }
            exp_annotations:
              summary: The browsers' certificate expires within a week. Renew it.
      - eval_time: 35m
        alertname: TessellateManyRefusals
        exp_alerts:
          - exp_labels: { instance: worn, severity: warning, reason: too_fast }
            exp_annotations:
              summary: The node keeps refusing with too_fast. Look at operator top.
  # Node "slow" sends devices away for half of the time, and node "calm" did so once.
  - interval: 1m
    input_series:
      - { series: 'tessellate_slow{instance="slow"}', values: 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 }
      - { series: 'tessellate_slow{instance="calm"}', values: 0+0x12 1 0+0x7 }
      - { series: 'tessellate_turned_away_total{instance="slow"}', values: 0+600x20 }
      - { series: 'tessellate_turned_away_total{instance="calm"}', values: 0+0x12 9000+0x7 }
    alert_rule_test:
      - eval_time: 20m
        alertname: TessellateNodeIsSlow
        exp_alerts:
          - exp_labels: { instance: slow, severity: warning }
            exp_annotations:
              summary: The node keeps sending devices to other relays. Replace its machine, or move shards off it.
      - eval_time: 20m
        alertname: TessellateTurningAway
        exp_alerts:
          - exp_labels: { instance: slow, severity: warning }
            exp_annotations:
              summary: The node has no time for all its new connections. Add a node.
