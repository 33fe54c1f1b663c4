# Prometheus rules for a fleet. Scrape the landers: each also tells what it knows of the rovers.
#
#   rule_files: [alerts.yml]
#   scrape_configs:
#     - job_name: corvid
#       authorization: { credentials_file: lander-1.credential }  # a copy of the node's `credential`
#       static_configs: [{ targets: ["127.0.0.1:7420"] }]
groups:
  - name: corvid
    rules:
      - alert: CorvidDown
        expr: up{job="corvid"} == 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} does not answer. See its log."
      - alert: CorvidPacksLost
        expr: corvid_lost_packs > 0
        annotations:
          summary: "{{ $value }} packs went with retired nodes. See `corvid nodes`."
      - alert: CorvidNoThirdCopies
        expr: corvid_third_copies_hindered > 0
        for: 1h
        annotations:
          summary: "Some data would be lost with two landers or archives. See `corvid status`."
      - alert: CorvidRoomLow
        expr: corvid_room_bytes < corvid_storage_bytes / 20
        for: 15m
        annotations:
          summary: "{{ $labels.instance }} can take {{ $value | humanize }}B more. Release old data."
      - alert: CorvidRunwayShort
        expr: min by (node) (corvid_node_runway_seconds) < 14 * 86400
        annotations:
          summary: "{{ $labels.node }} fills up in {{ $value | humanizeDuration }}. It needs more contacts."
      # Set this above the longest gap that the terrain makes.
      - alert: CorvidNodeSilent
        expr: min by (node) (corvid_node_heard_seconds) > 36 * 3600
        for: 1h
        annotations:
          summary: "No word from {{ $labels.node }} in 36 hours, or ever. See `corvid nodes`."
      - alert: CorvidPlanOverdue
        expr: max by (plan, name) (corvid_due_seconds) < 0
        for: 5m
        annotations:
          summary: "{{ $labels.name }} has open tasks past their deadline. See `corvid status`."
      # `delta` would miss a plan whose tasks are late or flagged when a contact first brings it.
      - alert: CorvidTasksLate
        expr: >
          max by (plan, name) (corvid_late_tasks{plan!="earlier"}) > 0 unless
          max by (plan, name) (corvid_late_tasks) <= max by (plan, name) (last_over_time(corvid_late_tasks[1d] offset 1h))
        annotations:
          summary: "Tasks of {{ $labels.name }} were accepted after their deadline."
      - alert: CorvidResultsDiffer
        expr: >
          max by (plan, name) (corvid_flagged_tasks{plan!="earlier"}) > 0 unless
          max by (plan, name) (corvid_flagged_tasks) <= max by (plan, name) (last_over_time(corvid_flagged_tasks[1d] offset 1h))
        annotations:
          summary: "Tasks of {{ $labels.name }} were flagged. See `corvid status`."
      # The sum over earlier plans also rises as a plan joins it, but then the sum over all does not.
      - alert: CorvidEarlierTasksLate
        expr: >
          sum by (instance) (corvid_late_tasks{plan="earlier"}) > max_over_time(sum by (instance) (corvid_late_tasks{plan="earlier"} or 0 * corvid_late_tasks)[1d:1m] offset 1h)
          and sum by (instance) (corvid_late_tasks) > max_over_time(sum by (instance) (corvid_late_tasks)[1d:1m] offset 1h)
        annotations:
          summary: "Tasks of an earlier plan were accepted after their deadline."
      - alert: CorvidEarlierResultsDiffer
        expr: >
          sum by (instance) (corvid_flagged_tasks{plan="earlier"}) > max_over_time(sum by (instance) (corvid_flagged_tasks{plan="earlier"} or 0 * corvid_flagged_tasks)[1d:1m] offset 1h)
          and sum by (instance) (corvid_flagged_tasks) > max_over_time(sum by (instance) (corvid_flagged_tasks)[1d:1m] offset 1h)
        annotations:
          summary: "Tasks of an earlier plan were flagged. See `corvid flags`."
      - alert: CorvidNodeFaulty
        expr: max by (node) (corvid_node_faulty) > 0
        annotations:
          summary: "{{ $labels.node }} is taken to compute wrongly. See `corvid nodes`."
      - alert: CorvidKindVaries
        expr: max by (kind) (corvid_kind_varies) > 0
        annotations:
          summary: "{{ $labels.kind }} gives other bytes for the same inputs. See `corvid kinds`."
      - alert: CorvidStoreApart
        expr: max by (node) (corvid_node_store_apart) > 0
        for: 15m
        annotations:
          summary: "{{ $labels.node }} does not serve all that it has stored. See `corvid nodes`."
      - alert: CorvidDiskRots
        expr: increase(corvid_rotten_packs_total[1d]) > 0 or corvid_damage_found > 0
        annotations:
          summary: "{{ $labels.instance }} has found damage in its store. Check the drive."
