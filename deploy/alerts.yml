# Prometheus alerting rules for the proxies' /metrics, scraped as in prometheus.yml.
# docs/manual/alarms.md says what to do about each kind of alarm.
groups:
  - name: micmesh
    rules:
      - alert: MicmeshProxyDown
        expr: up{job="micmesh"} == 0
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: "The proxy {{ $labels.instance }} does not answer, or refuses Prometheus's token."
      - alert: MicmeshNoProxy
        expr: max(up{job="micmesh"}) == 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: No proxy answers, so nobody can listen to a room or mute it.
      - alert: MicmeshRoomDown
        expr: micmesh_alarm{kind=~"gateway_down|catching_up|mesh_silent|no_sound|frames_late"} == 1
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: "Room {{ $labels.room }} gives no live audio, or gives it late: {{ $labels.kind }}."
      - alert: MicmeshAudioAtRisk
        expr: micmesh_alarm{kind=~"log_full|archive_down|archive_stale|archive_damaged|saving_behind|frames_unsaved"} == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "Room {{ $labels.room }} may lose audio: {{ $labels.kind }}."
      - alert: MicmeshForgery
        expr: max_over_time(micmesh_alarm{kind="forgery"}[10m]) == 1
        labels:
          severity: critical
        annotations:
          summary: "Someone with the key of room {{ $labels.room }} poses as another station. Revoke any missing node."
      - alert: MicmeshAudioLost
        expr: increase(micmesh_lost_frames_total[10m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "Room {{ $labels.room }} has lost sound in the last ten minutes."
      - alert: MicmeshNeedsAttention
        # Every other kind, so that a new one is not missed.
        expr: >
          micmesh_alarm{kind!~"gateway_down|catching_up|mesh_silent|no_sound|frames_late|forgery|frames_lost",
          kind!~"log_full|archive_down|archive_stale|archive_damaged|saving_behind|frames_unsaved"} == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "Room {{ $labels.room }} needs attention: {{ $labels.kind }}."
