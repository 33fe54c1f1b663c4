# Run with: promtool test rules examples/deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: Each alert is silent at first, and fires once its cause has come
    interval: 1m
    input_series:
      - { series: 'up{job="corvid"}', values: 1x100 0x100 }
      - { series: corvid_lost_packs, values: 0x100 2x100 }
      - { series: corvid_third_copies_hindered, values: 0x100 1x100 }
      - { series: corvid_room_bytes, values: 10x100 4x100 }
      - { series: corvid_storage_bytes, values: 100x201 }
      - { series: corvid_node_runway_seconds, values: 1e12x100 9x100 }
      - { series: corvid_node_heard_seconds, values: 5x100 1e6x100 }
      - { series: corvid_due_seconds, values: 100-1x200 }
      - { series: corvid_late_tasks, values: 0x150 1x50 }
      - { series: corvid_flagged_tasks, values: 0x150 1x50 }
      - { series: corvid_node_faulty, values: 0x150 1x50 }
      - { series: corvid_kind_varies, values: _x150 1x50 }
      - { series: corvid_node_store_apart, values: 0x150 1x50 }
      - { series: corvid_rotten_packs_total, values: 0x150 1x50 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 99m, exp_samples: [] }
      - { expr: 'count(ALERTS{alertstate="firing"})', eval_time: 190m, exp_samples: [{ value: 13 }] }
  - name: A plan that is first heard of with late and flagged tasks alerts for an hour
    interval: 1m
    input_series:
      - { series: 'corvid_late_tasks{plan="1"}', values: _x100 3x100 }
      - { series: 'corvid_flagged_tasks{plan="1"}', values: _x100 3x100 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 110m, exp_samples: [{ value: 2 }] }
      - { expr: count(ALERTS), eval_time: 170m, exp_samples: [] }
  - name: An earlier plan alerts when its tasks become late or flagged, and not as it joins the sum
    interval: 1m
    input_series:
      - { series: 'corvid_late_tasks{plan="1"}', values: 3x100 stale }
      - { series: 'corvid_flagged_tasks{plan="1"}', values: 3x100 stale }
      - { series: 'corvid_late_tasks{plan="earlier"}', values: _x101 3x100 4x100 }
      - { series: 'corvid_flagged_tasks{plan="earlier"}', values: _x101 3x100 4x100 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 110m, exp_samples: [] }
      - { expr: count(ALERTS), eval_time: 210m, exp_samples: [{ value: 2 }] }
      - { expr: count(ALERTS), eval_time: 270m, exp_samples: [] }
