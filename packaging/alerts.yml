# Example Prometheus alert rules. They expect every node's --metrics-listen address in the scrape job "mobula".
groups:
  - name: mobula
    rules:
      - alert: MobulaNodeDown
        expr: up{job="mobula"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer scrapes"}
      - alert: MobulaNodeSlow
        expr: max by (node) (max_over_time(mobula_node_slow[1m])) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is far slower than its peers, or flaps"}
      - alert: MobulaSiteUnreachable
        expr: min by (site) (mobula_site_reachable) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "A gateway does not hear from site {{ $labels.site }}"}
      - alert: MobulaServerErrors
        expr: |
          sum(rate(mobula_http_requests_total{status=~"50[03]"}[5m])) / sum(rate(mobula_http_requests_total[5m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of requests fail"}
      - alert: MobulaSlowWrites
        expr: |
          histogram_quantile(0.5, sum by (le) (rate(mobula_http_request_duration_seconds_bucket{operation="PutObject"}[5m]))) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The median PutObject takes {{ $value | humanizeDuration }}"}
      - alert: MobulaGroupHasNoLeader
        expr: max by (group) (mobula_raft_is_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Raft group {{ $labels.group }} has no leader"}
      - alert: MobulaFrequentElections
        expr: max by (group) (delta(mobula_raft_term[15m])) > 10
        labels: {severity: warning}
        annotations: {summary: "Raft group {{ $labels.group }} keeps changing its leader"}
      - alert: MobulaReplicaLags
        # Nodes are scraped at different times, so a replica is compared with its group as of two minutes ago.
        expr: |
          mobula_raft_applied_index < on (group) group_left max by (group) (mobula_raft_applied_index offset 2m)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} on {{ $labels.instance }} is more than two minutes behind"}
      - alert: MobulaReplicaOutOfService
        expr: mobula_raft_recovering == 1 or mobula_raft_failed == 1
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} on {{ $labels.instance }} neither votes nor answers"}
      - alert: MobulaReplicaDamaged
        expr: increase(mobula_raft_state_discards_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} on {{ $labels.instance }} was damaged or divergent; check the disk"}
      - alert: MobulaSlowDisk
        expr: histogram_quantile(0.99, rate(mobula_fsync_duration_seconds_bucket[10m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The 99th percentile of fsync on {{ $labels.instance }} is {{ $value | humanizeDuration }}"}
      - alert: MobulaSiteNearlyFull
        expr: |
          sum by (site) (mobula_storage_free_bytes * on (instance) group_left (site) mobula_node_info)
            / sum by (site) (mobula_storage_capacity_bytes * on (instance) group_left (site) mobula_node_info) < 0.15
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Site {{ $labels.site }} has {{ $value | humanizePercentage }} of its space left"}
      - alert: MobulaRepairIsStuck
        expr: mobula_repair_pending_copies > 0 and delta(mobula_repair_pending_copies[30m]) >= 0
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} lacks {{ $value }} copies and makes no progress; run mobula admin fsck"}
      - alert: MobulaGarbageAccumulates
        expr: max(mobula_garbage_pending_copies) > 10e6
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanize }} copies await deletion"}
      - alert: MobulaSandboxUnavailable
        expr: mobula_sandbox_available == 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} runs no task; its log names the kernel setting"}
      - alert: MobulaCertificateExpires
        expr: min by (certificate) (mobula_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.certificate }} certificate expires in {{ $value | humanizeDuration }}"}
      - alert: MobulaOpenFilesNearLimit
        expr: process_open_fds{job="mobula"} / process_max_fds{job="mobula"} > 0.75
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its open-file limit"}
