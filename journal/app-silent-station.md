# A silent station's last reading looked current

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** "Charging · 0.7 kWh" stayed on screen, and 3.9 kWh were billed.

**Cause.** A reading has the time of the charger's report, not that of the meter's value.

**Fix.** The charger already omitted the power once two samples are missing, and now does so too while the station is disconnected. The app now marks such a reading as not current, so no message has changed.

**Cost.** The mark also shows between a session's start and its first sample.

**Tests.** "the last reading of a silent station is not shown as current", and `power_of_a_disconnected_station_is_unknown`.
