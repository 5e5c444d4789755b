# Alert rules for a scrape job named "blindtune" that covers every replica of one consortium.
# Test them with: promtool test rules alerts.test.yml
groups:
  - name: blindtune
    rules:
      - alert: BlindtuneReplicaDown
        expr: up{job="blindtune"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.instance }} does not answer. Restart it, or check its API port."

      - alert: BlindtuneNoLeader
        expr: absent(blindtune_is_leader == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No replica leads. `blindtune status` shows which ones are missing."

      - alert: BlindtuneReplicaBehind
        # A replica omits its log index while it reloads its state, which also counts.
        expr: >
          blindtune_is_leader unless on (instance)
          (blindtune_log_index >= scalar(max(blindtune_log_index offset 1m) or vector(0)))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.instance }} is over a minute behind the log."

      - alert: BlindtuneTooFewSites
        expr: >
          blindtune_connected_sites < blindtune_minimum_cohort_size
          and on (instance) blindtune_is_leader == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "A dataset has {{ $value }} connected sites, fewer than K, so its studies wait."

      - alert: BlindtuneEvaluationsAbandoned
        expr: max(increase(blindtune_closed_evaluations_total{outcome="abandoned"}[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Evaluations were abandoned in the last hour. Trainers fail, or deadlines are too short."

      - alert: BlindtuneSiteOffline
        expr: >
          max by (site) (blindtune_site_connected and on (instance) blindtune_is_leader == 1) == 0
        for: 12h
        labels: { severity: warning }
        annotations:
          summary: "Site {{ $labels.site }} has been offline for 12 hours, which also excludes its group."

      - alert: BlindtuneSiteBudgetLow
        expr: max by (site) (blindtune_site_budget_spent_ratio) > 0.9
        labels: { severity: warning }
        annotations:
          summary: "Site {{ $labels.site }} has spent over 90% of its privacy budget, and will soon decline evaluations."

      - alert: BlindtuneSiteExposureHigh
        expr: max by (site) (blindtune_site_exposure_spent_ratio) > 0.5
        labels: { severity: warning }
        annotations:
          summary: "Site {{ $labels.site }} has spent over half of its exposure budget. Bring back the absent sites of its group."
