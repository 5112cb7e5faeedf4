# Example alert rules for the office's metrics, scraped under the job name "cowbridge".
# See docs/guides/monitoring.md.
groups:
  - name: cowbridge
    rules:
      - alert: CowbridgeOfficeDown
        expr: up{job="cowbridge"} == 0
        for: 15m
        labels:
          severity: critical
        annotations:
          summary: The office does not answer. Chargers go on selling, but members cannot top up.
      - alert: CowbridgeOfficeStuck
        expr: time() - cowbridge_health_timestamp_seconds > 3600
        labels:
          severity: critical
        annotations:
          summary: The office has not completed its duties for {{ $value | humanizeDuration }}.
      - alert: CowbridgeAlarm
        expr: cowbridge_alarm_active{kind!~"charger_.*"}
        for: 1h
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.kind }} at {{ $labels.subject }}. Run `cowbridge office alarms`."
      - alert: CowbridgeChargerAlarm
        expr: cowbridge_alarm_active{kind=~"charger_.*"}
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.kind }} at {{ $labels.subject }}. Send a technician."
      - alert: CowbridgeStationFault
        expr: cowbridge_charger_station_faults > 0
        for: 1d
        labels:
          severity: warning
        annotations:
          summary: Charger {{ $labels.charger }} reports {{ $value }} station faults.
      - alert: CowbridgeValidatorSilent
        expr: max by (charger) (cowbridge_validator_silent)
        labels:
          severity: warning
        annotations:
          summary: Validator {{ $labels.charger }} has backed nothing new for a week.
