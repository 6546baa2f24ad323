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
