# Prometheus alert rules for a relay's nodes. They expect a scrape job named "tessellate".
groups:
  - name: tessellate
    rules:
      - alert: TessellateNodeDown
        expr: up{job="tessellate"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The node does not answer. Other relays are serving its shards.

      - alert: TessellateCannotVote
        expr: tessellate_can_vote == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The relay has no vote for this node's shards.

      - alert: TessellateCutOff
        expr: tessellate_ready == 0 and tessellate_can_vote == 1 and tessellate_disk_nearly_full == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The node is in touch with too few relays to decide changes. Check its links.

      - alert: TessellateDiskNearlyFull
        expr: tessellate_disk_nearly_full == 1
        labels: { severity: page }
        annotations:
          summary: The node is refusing edits. Free some space.

      - alert: TessellateSavingIsSlow
        expr: histogram_quantile(0.99, rate(tessellate_save_seconds_bucket[5m])) > 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: One edit in a hundred takes over a second to be saved. Check the disk and the peers.

      - alert: TessellateCommittingIsSlow
        expr: histogram_quantile(0.9, rate(tessellate_commit_seconds_bucket[15m])) > 5
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: One membership change in ten takes over five seconds.

      - alert: TessellateSnapshotsOverdue
        expr: tessellate_snapshots_overdue > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Some boards are not getting snapshots, so they take ever more disk and ever longer to open.

      - alert: TessellatePeerDown
        expr: tessellate_peer_up == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.peer }} or the link to it is down. Put off any restart."

      - alert: TessellatePeerAhead
        expr: tessellate_peer_lag_seconds > 30 and tessellate_peer_up == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node is not keeping up with what {{ $labels.peer }} holds.

      - alert: TessellateNodeBusy
        expr: rate(tessellate_busy_seconds_total[1m]) > 0.7
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The main thread is nearly saturated. Add a node.

      - alert: TessellateShortOfTime
        expr: rate(tessellate_late_frames_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The node lacks processor time, and leaves other relays' edits to repair.

      - alert: TessellateNodeIsSlow
        expr: avg_over_time(tessellate_slow[10m]) > 0.2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node keeps sending devices to other relays. Replace its machine, or move shards off it.

      - alert: TessellateTurningAway
        expr: rate(tessellate_turned_away_total[5m]) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The node has no time for all its new connections. Add a node.

      - alert: TessellateTrunkFull
        expr: rate(tessellate_trunk_dropped_frames_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The link to {{ $labels.peer }} carries less than the load.

      - alert: TessellateDiskIsSlow
        expr: histogram_quantile(0.9, rate(tessellate_fsync_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: One write in ten waits over 100 ms for the disk.

      - alert: TessellateDiskIsStuck
        expr: tessellate_sync_wait_seconds > 10
        labels: { severity: page }
        annotations:
          summary: The disk has not finished a sync for ten seconds.

      - alert: TessellateStoreCannotFlush
        expr: tessellate_flush_wait_seconds > 60
        labels: { severity: page }
        annotations:
          summary: The store has finished no flush for a minute, so the node will refuse edits. Check the disk.

      - alert: TessellateCompactionIsBehind
        expr: tessellate_index_runs > 50
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: The store is written faster than it is compacted, which slows reads. Add a node or a faster disk.

      - alert: TessellateDiskFillsUp
        expr: tessellate_disk_headroom_bytes < 0.1 * tessellate_disk_size_bytes or predict_linear(tessellate_disk_headroom_bytes[6h], 86400) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: The disk has under a tenth left, or will be full within a day. Add a node or more space.

      - alert: TessellateCertificateExpires
        expr: tessellate_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: The browsers' certificate expires within a week. Renew it.

      - alert: TessellateManyRefusals
        expr: rate(tessellate_refusals_by_reason_total{reason!~"user_blocked|draining|embargoed"}[5m]) > 10
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The node keeps refusing with {{ $labels.reason }}. Look at operator top.

      - alert: TessellateBucketKeepsVersions
        expr: tessellate_bucket_keeps_versions == 1
        labels: { severity: warning }
        annotations:
          summary: Erased attachments stay in the bucket. Turn its versioning off, and delete the old versions.

      - alert: TessellateBucketFailing
        expr: tessellate_bucket_failing == 1 and rate(tessellate_bucket_failures_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: New attachments are piling up on the disk. The node's log has the bucket's error.

      - alert: TessellateBucketLosesObjects
        expr: increase(tessellate_bucket_lost_objects_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: Objects are being repaired from other relays. Find out what deletes or changes them.
