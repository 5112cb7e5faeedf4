# Three wrong states of a connector

**Who found it.** Leads of independent tests of the connectors and the clients, by models.

**How it showed.** A station that reconnected every 40 s kept a finished session open for a day. A pause of 24 h without samples closed its session despite heartbeats. A socket of a replaced station hid a fault.

**Cause.** Each connection restarted the report timeout. Only samples restarted the offline timeout. Sockets were never removed.

**Fix.** The report timeout also ends after twice its length of connected time. Any message keeps a paused transaction alive. A boot clears the sockets of an idle EVSE that has several.

**Cost.** None.

**Tests.** `station_that_keeps_reconnecting_releases_its_connector`, `heartbeats_keep_a_paused_session_open` and `socket_of_a_replaced_station_hides_no_fault`.
