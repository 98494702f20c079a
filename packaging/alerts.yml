# Prometheus alert rules. docs/operating.md says what to do about each.
groups:
  - name: cordon
    rules:
      - alert: CordonAgentDown
        expr: up{job="cordon"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "The agent on {{ $labels.instance }} is down, so its servers get no new signatures" }
      # A Prometheus for one datacenter may scrape no member. A host that is ready has the word of a quorum.
      - alert: CordonPaused
        expr: >
          count(cordon_paused == 1) > count(cordon_member == 1) / 3
          or (absent(cordon_member == 1) and on () count(up{job="cordon"}) unless on () cordon_ready == 1)
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Over a third of the committee cannot vote, so nothing new is confirmed" }
      - alert: CordonRotationStalled
        expr: count(cordon_rotation_stalled == 1) > count(cordon_rotation_stalled) / 2
        labels: { severity: page }
        annotations: { summary: "Too many drawn hosts did not answer, so the committee has outlasted its term" }
      - alert: CordonDetectionStuck
        expr: min_over_time(cordon_submissions[1m]) > 0 and changes(cordon_log_entries[1m]) == 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has detected an exploit that is not being confirmed" }
      - alert: CordonLogStalled
        expr: cordon_log_stalled == 1 and cordon_member == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Work is pending at {{ $labels.instance }}, and the log is not moving" }
      # A signature's series begins with its first block, and `increase` misses all that came before the first scrape.
      # So a series that is new, on a host that is not, counts in full.
      - record: instance:signature_blocks:increase5m
        expr: >
          (cordon_signature_blocks_total unless cordon_signature_blocks_total offset 5m)
          and on (job, instance) (up offset 5m == 1)
          or increase(cordon_signature_blocks_total[5m])
      # Blocks in servers are no share of the guard's checks, so a service with servers has only the next alert.
      - alert: CordonBlockingMuch
        expr: >
          sum by (service, bug) (instance:signature_blocks:increase5m)
          / on (service) group_left sum by (service) (increase(cordon_checks_total[5m])) > 0.01
          and sum by (service, bug) (instance:signature_blocks:increase5m) > 10
          unless on (service) max_over_time(cordon_servers_running[5m]) > 0
        labels: { severity: page }
        annotations: { summary: "Bug {{ $labels.bug }} blocks {{ $value | humanizePercentage }} of requests to {{ $labels.service }}: a worm, or a wrong signature" }
      # A server's requests are not counted, so this takes a number and not a share.
      - alert: CordonStoppingMuch
        expr: sum by (service, bug) (instance:signature_blocks:increase5m) > 100 and on (service) cordon_servers_running > 0
        labels: { severity: page }
        annotations: { summary: "Bug {{ $labels.bug }} has stopped {{ $value | humanize }} requests to {{ $labels.service }} in 5 minutes: a worm, or a wrong signature" }
      - alert: CordonWorkerEnded
        expr: increase(cordon_server_faults_total{outcome="worker_ended"}[10m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "A process of {{ $labels.service }} on {{ $labels.instance }} was ended to stop an attack" }
      - alert: CordonServerCrashed
        expr: increase(cordon_server_faults_total{outcome="crashed"}[10m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "A process of {{ $labels.service }} on {{ $labels.instance }} crashed, perhaps of an attack that has no signature" }
      - alert: CordonAttackRanOn
        expr: increase(cordon_server_faults_total{outcome="ran_on"}[10m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "An attack on {{ $labels.service }} on {{ $labels.instance }} ran on without its fault, and may have been carried out" }
      - alert: CordonRefusingUnchecked
        expr: >
          sum by (service) (rate(cordon_checks_total{verdict="unchecked_block"}[5m]))
          / sum by (service) (rate(cordon_checks_total[5m])) > 0.01
        labels: { severity: page }
        annotations: { summary: "Over 1% of requests to {{ $labels.service }} are blocked because they cannot be checked" }
      - alert: CordonHostBehind
        expr: cordon_log_entries < scalar(quantile(0.5, cordon_log_entries)) or cordon_ready == 0 or cordon_modules_missing == 1
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is not current, or not ready" }
      - alert: CordonDisk
        expr: cordon_disk_failing == 1 or increase(cordon_disk_errors_total[5m]) > 0 or min_over_time(cordon_disk_lost[5m]) == 1
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot write its log, or has not recovered it" }
      - alert: CordonLiars
        expr: increase(cordon_bans_total[10m]) > 0 or increase(cordon_forged_blocks_total[10m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "An enrolled host has lied to {{ $labels.instance }}" }
      - alert: CordonOverrideForgotten
        expr: cordon_overridden == 1
        for: 24h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has had a local override for a day" }
      - alert: CordonNoSandbox
        expr: cordon_sandbox_unavailable == 1
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot replay, so it cannot detect, check or vote" }
      - alert: CordonNoService
        expr: count(cordon_servers_running) unless count(cordon_service_observed{service!="fresh"})
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "No service is enrolled, so the fleet protects nothing" }
      - alert: CordonNoServer
        expr: sum by (service) (cordon_servers_running{service!=""}) == 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "No server of {{ $labels.service }} runs under Cordon" }
      - alert: CordonNoDetector
        expr: sum by (service) (cordon_servers_detecting{service!=""}) == 0 and sum by (service) (cordon_servers_running) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.service }} has no detector, so a new exploit goes unnoticed" }
      - alert: CordonServerNotArmed
        expr: >
          cordon_servers_running{build!="not_enrolled"} > cordon_servers_armed
          unless on (job, instance, service) cordon_service_observed == 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A server of {{ $labels.service }} on {{ $labels.instance }} is not armed" }
      - alert: CordonBuildNotEnrolled
        expr: cordon_servers_running{build="not_enrolled"} > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A server on {{ $labels.instance }} runs a program that is not enrolled" }
      - alert: CordonOnlyObserving
        expr: avg by (service) (cordon_service_observed) > 0.5
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.service }} is only observed, so no attack on it is stopped" }
      - alert: CordonSignatureObserved
        expr: count(cordon_signatures_observed > 0)
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} hosts only observe a signature, so they let its attacks through" }
      - alert: CordonRetiredEngine
        expr: avg by (service) (cordon_service_retired_engine) > 0.5
        for: 15m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.service }} is not protected until you run `cordon upgrade`" }
