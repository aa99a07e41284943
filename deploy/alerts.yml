# Example Prometheus alerts. spec/monitoring.md says what to do about each.
#
# Scrape /metrics of the voters and camp servers as the job "emberline". A camp without a
# link is ordinary, so no alert fires merely because one can't be scraped.
groups:
  - name: emberline
    rules:
      - alert: EmberlineNoPrimary
        expr: (sum(emberline_primary) or vector(0)) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            No voter is the primary, so bookings stay tentative. `emberline status` at a voter says why.
            If it waits for a voter that will never come back, `emberline voters remove --lost NAME` ends the wait.
            See "A lost voter, and no primary" and "Lost majority" in docs/emergencies.md.

      - alert: EmberlineSiteAwaited
        expr: emberline_awaited_sites > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            The voters have started cold, and commit nothing until they have heard from {{ $labels.sites }}.
            Was any voter put back to a snapshot? If so, bring those sites in reach. If not, you may run
            the `emberline voters force` that `emberline status` at a voter gives. See "A cold start" in docs/emergencies.md.

      - alert: EmberlineAlarm
        expr: emberline_alarm == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has raised an alarm. `emberline status` there says which."

      - alert: EmberlineDiskLow
        expr: emberline_disk_low == 1
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} stores only its own writes. See "Full disk" in docs/emergencies.md.'

      - alert: EmberlineVoterDown
        expr: up{job="emberline"} == 0 and on (instance) last_over_time(emberline_info{role="voter"}[1d])
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is down. Before you restart another voter, see in `emberline status` what the cluster still outlives."

      - alert: EmberlinePrimaryFlapping
        expr: increase(emberline_primary_changes_total[15m]) > 5 and on (instance) emberline_info{role="voter"}
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps seeing new primaries. Check the voters' disks and links."

      - alert: EmberlineCommitLag
        expr: emberline_commit_lag > 50000
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} commits behind its peers."

      - alert: EmberlineWritesNotSettling
        expr: emberline_oldest_tentative_age_seconds > 3600
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.instance }} has had a write tentative for over an hour. See "No link at all" in docs/operations.md.'

      # The next two are by the voters' word, so they cover machines that can't be scraped.
      - alert: EmberlineReplicaNeedsSomebody
        expr: max by (replica, site, problems) (emberline_replica_problems) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.replica }} needs somebody: {{ $labels.problems }}. `emberline replicas --problems` has the same in words."

      - alert: EmberlineReplicaTooOld
        expr: >-
          max by (replica, site) (emberline_replica_level_max) > 0 < scalar(max(emberline_replica_level_max{role="voter"}))
          and min by (replica, site) (emberline_replica_silent_seconds) < 30 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.replica }} is too old for the rules level that a voter supports. Install the voters' release there before `emberline upgrade`."

      - alert: EmberlineReplayHeavy
        expr: rate(emberline_replay_seconds_total[10m]) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} spends half a core on rollback and replay."
