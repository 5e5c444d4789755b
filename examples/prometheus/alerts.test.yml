rule_files: [alerts.yml]
tests:
  - name: a healthy consortium with a failover raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="blindtune",instance="a"}', values: 1x10 0 1x20 }
      - { series: 'blindtune_is_leader{instance="a"}', values: 1x10 stale 0x20 }
      - { series: 'blindtune_is_leader{instance="b"}', values: 0x10 1x21 }
      - { series: 'blindtune_log_index{instance="a"}', values: 0+100x10 stale 1200+100x20 }
      - { series: 'blindtune_log_index{instance="b"}', values: 5+100x32 }
      - { series: 'blindtune_connected_sites{instance="a"}', values: 12x10 stale 0x20 }
      - { series: 'blindtune_minimum_cohort_size{instance="a"}', values: 8x32 }
      - { series: 'blindtune_closed_evaluations_total{instance="a",outcome="abandoned"}', values: 3x32 }
      - { series: 'blindtune_site_budget_spent_ratio{instance="a",site="north"}', values: 0.5x32 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 12m, exp_samples: [] }
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 30m, exp_samples: [] }

  - name: each fault raises its alert once
    interval: 1m
    input_series:
      - { series: 'up{job="blindtune",instance="c"}', values: 0x800 }
      - { series: 'blindtune_is_leader{instance="a"}', values: 1x800 }
      - { series: 'blindtune_is_leader{instance="b"}', values: 0x800 }
      - { series: 'blindtune_log_index{instance="a"}', values: 0+100x800 }
      - { series: 'blindtune_log_index{instance="b"}', values: 7x800 }
      - { series: 'blindtune_connected_sites{instance="a"}', values: 7x800 }
      - { series: 'blindtune_minimum_cohort_size{instance="a"}', values: 8x800 }
      - { series: 'blindtune_closed_evaluations_total{instance="a",outcome="abandoned"}', values: 0+1x800 }
      - { series: 'blindtune_site_connected{instance="a",site="north"}', values: 0x800 }
      - { series: 'blindtune_site_connected{instance="b",site="north"}', values: 1x800 }
      - { series: 'blindtune_site_budget_spent_ratio{instance="a",site="north"}', values: 0.95x800 }
      - { series: 'blindtune_site_budget_spent_ratio{instance="b",site="north"}', values: 0.95x800 }
      - { series: 'blindtune_site_exposure_spent_ratio{instance="a",site="north"}', values: 0.6x800 }
    promql_expr_test:
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 13h
        exp_samples:
          - { labels: '{alertname="BlindtuneReplicaDown",instance="c"}', value: 1 }
          - { labels: '{alertname="BlindtuneReplicaBehind",instance="b"}', value: 1 }
          - { labels: '{alertname="BlindtuneTooFewSites",instance="a"}', value: 1 }
          - { labels: '{alertname="BlindtuneEvaluationsAbandoned"}', value: 1 }
          - { labels: '{alertname="BlindtuneSiteOffline"}', value: 1 }
          - { labels: '{alertname="BlindtuneSiteBudgetLow"}', value: 1 }
          - { labels: '{alertname="BlindtuneSiteExposureHigh"}', value: 1 }

  - name: no replica leads
    interval: 1m
    input_series:
      - { series: 'blindtune_is_leader{instance="a"}', values: 0x3 }
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 3m
        exp_samples: [{ labels: '{alertname="BlindtuneNoLeader"}', value: 1 }]
