# Prometheus rules for a job called blindrelay. docs/operations/runbook.md says what to do about each.
groups:
  - name: blindrelay
    rules:
      - alert: NodeDown
        expr: up{job="blindrelay"} == 0 or blindrelay_healthy == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Its partitions have no spare replica. Restart no other node until it is back.
      - alert: NodeKeepsRestarting
        expr: changes(process_start_time_seconds{job="blindrelay"}[30m]) > 3 or increase(blindrelay_store_reopenings_total[30m]) > 3
        labels: {severity: critical}
        annotations:
          summary: It is never down for long enough to count as down. Read its log, and restart no other node.
      - alert: NodeNotVoting
        expr: blindrelay_partitions_voting < blindrelay_partitions
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: Run 'blindrelay cluster status' to see what it waits for.
      - alert: NodeServesNobody
        expr: blindrelay_serves_devices == 0 or blindrelay_lacks_notaries == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: It awaits the administrator after a restore, or reaches too few nodes. Run 'blindrelay cluster status'.
      - alert: RebootedNodeWaitsForDeadPeer
        expr: blindrelay_partitions_awaiting_vouch > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Syncs wait. Start the silent node, or if every running node has the disk that it last had, run 'blindrelay cluster vouch'.
      - alert: ReplicaLags
        expr: blindrelay_lag_seconds > 120
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A peer is down or cut off, or this node's disk is full or slow.
      - alert: DiskFilling
        expr: blindrelay_disk_free_bytes / blindrelay_disk_size_bytes < 0.2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Add room or nodes. A node with 1 GiB left refuses uploads.
      - alert: DeviceAtQuota
        expr: increase(blindrelay_uploads_at_quota_total[3h]) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: A device has stayed at its quota for hours. The node's log has its id; ask the administrator about it.
      - alert: DamageNotRepaired
        expr: blindrelay_damaged_objects > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: No peer has supplied a sound copy. The node's log names the object.
      - alert: BackupFailed
        expr: blindrelay_backup_failed > 0
        labels: {severity: warning}
        annotations:
          summary: The node's last backup failed. The file backup.failed in its directory says why.
      - alert: BackupOverdue
        expr: time() - (blindrelay_backup_success_time_seconds > 0) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: No backup of the node has succeeded for two days. Check blindrelay-backup.service.
      - alert: BackupNeverMade
        # Over a range, since a failed scrape would else start the two days again.
        expr: last_over_time(blindrelay_backup_success_time_seconds[1d]) == 0
        for: 2d
        labels: {severity: warning}
        annotations:
          summary: The node has no record of a backup. Check blindrelay-backup.service.
      - alert: DiskFailing
        expr: increase(blindrelay_scrub_finds_total[1d]) > 0 or increase(blindrelay_store_reopenings_total[1d]) > 0 or blindrelay_rows_lost_total > 0
        labels: {severity: warning}
        annotations:
          summary: Read the node's log, and check its disk.
      - alert: ScrubOverdue
        expr: blindrelay_scrub_age_seconds > 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: Raise scrub_mib_per_second in node.json.
      - alert: BucketFailing
        expr: increase(blindrelay_cold_faults_total[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A bucket is down, slow or full, so old photos may be late and stay on the disks. The node's log names it.
      - alert: BucketLosesData
        expr: increase(blindrelay_cold_bad_copies_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: A bucket has lost an object or returned wrong bytes. The scrub mends it from the other; ask the bucket's provider why.
      - alert: BucketsMissing
        expr: blindrelay_partitions_without_buckets > 0
        labels: {severity: critical}
        annotations:
          summary: The node cannot serve its old photos. Put 'cold' back in its node.json.
      - alert: ColdScrubOverdue
        expr: blindrelay_cold_scrub_age_seconds > 180 * 86400
        labels: {severity: warning}
        annotations:
          summary: Raise scrub_mib_per_second under 'cold' in node.json.
      - alert: SlowFsync
        expr: histogram_quantile(0.99, rate(blindrelay_fsync_seconds_bucket[10m])) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Every ack waits for this disk or for both its peers'.
      - alert: LinksNearLimit
        expr: blindrelay_links_open / blindrelay_links_max > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node will soon refuse devices. Add nodes, or raise its limit on open files if FileLimitLow fires too.
      - alert: LinksRefused
        expr: increase(blindrelay_links_refused_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The node had no room for some links. Its log says what to do.
      - alert: FileLimitLow
        expr: blindrelay_links_max < 16384
        labels: {severity: warning}
        annotations:
          summary: The node's limit on open files costs it links. Install the current blindrelay.service.
      - alert: FilesRunningOut
        expr: process_open_fds{job="blindrelay"} / process_max_fds > 0.9
        labels: {severity: warning}
        annotations:
          summary: Devices' links alone never take so many descriptors. Raise the limit, and report it.
      - alert: Overloaded
        expr: histogram_quantile(0.99, rate(blindrelay_admission_wait_seconds_bucket[10m])) > 2.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Devices queue at this gateway. Add nodes or cores.
  # For the organization's own Prometheus, and a job called blindrelay-mirror.
  - name: blindrelay-mirror
    rules:
      - alert: MirrorLags
        expr: up{job="blindrelay-mirror"} == 0 or blindrelay_mirror_lag_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Recent work is only at the host and on devices. Run 'blindrelay mirror status'.
      - alert: MirrorLacksObjects
        expr: blindrelay_mirror_lacking_objects > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: No replica supplies some items or chunks. Ask the host.
      - alert: AuditFoundLoss
        expr: blindrelay_mirror_audit_lost_objects > 0
        labels: {severity: critical}
        annotations:
          summary: A replica lacks data that the mirror has. Keep the mirror's disk, and read its audit.json.
      - alert: AuditUnanswered
        expr: blindrelay_mirror_audit_unanswered_objects > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: A node does not show its data. Run 'blindrelay mirror audit'.
