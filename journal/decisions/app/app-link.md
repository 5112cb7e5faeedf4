# The app's link on a real network

**Decision.** The access point announces itself as the router. Where another route is preferred, the app connects while the camera is on; where the phone ignores the Wi-Fi, the driver is told to turn off mobile data. Against loss, the gateway sends the start of each contact twice, the app sends probes after each request, no stream ID is reused, and the receipt shows as soon as it is stored.

## Routes

Release 0.2.0 announced no router, so that phones would keep their mobile data. We had tried only Chromium, which binds the wildcard address. Firefox gathers only the default route's address unless the page captures or has a capture permission (`GetPrefDefaultAddressOnly` in its source). WebKit's `LibWebRTCNetworkManager` has a similar filter.

`scripts/test-app-network` runs `systemd-networkd` on the shipped file, and configures the phone from the DHCP lease alone. The office is behind a second link, on HTTPS. `hostapd` does not run: there is no radio. Chromium paid in all three columns with and without a router. Firefox:

| Option | Wi-Fi alone | Wi-Fi preferred | Mobile data preferred | Verdict |
| --- | --- | --- | --- | --- |
| No router (0.2.0) | Fails | Fails | Fails | |
| **A router** | Pays | Pays | Fails | Needs no step of the driver where there is no signal. The phone may lose its internet meanwhile |
| No router; camera on | Not run | Not run | Pays | Every payment and stop would need the camera, and background polls cannot have it |
| **A router; camera on after a failure or a scan** | Not needed | Not needed | Pays | |
| Routes for `0.0.0.0/1` and `128.0.0.0/1`, as DHCP option 121 would set (added by hand) | Not run | Not run | Pays | Overrides the phone's choice and bypasses its VPN, on an open network. As far as we know, Android ignores the option |
| Answer the phones' connectivity checks | | | | Not built: it claims an internet that is not there, and a check over HTTPS cannot be answered |

With a rule that sends even the Wi-Fi's subnet over mobile data, neither browser connects, and both do once mobile data is off.

A wrong lead: the camera at first changed nothing. Firefox counts its simulated camera as capturing only with `media.navigator.permission.fake`. Playwright could not open a context in Debian's Firefox (an unknown BiDi command), so this test uses Puppeteer.

Without the local-network permission, Chromium gathers candidates, but ICE stays `new`. The permission's state alone is no diagnosis, because a browser may not apply it to WebRTC. The app requires both signs.

## Packet loss

`scripts/benchmark-app`: 2% loss each way, 40 ms, 100 kB/s, the browser at a quarter of its speed, 100 payments per row. Each row is one run with seed 1, and all use the wallet of 0.2.0. They overlapped in time, at real-time priority, at a load average of about 150. At normal priority, that load alone made every receipt take 1.2 to 2.5 s.

| | Within 1 s | Median | 95th | Slowest |
| --- | --- | --- | --- | --- |
| 0.2.0 | 44 | 1.02 s | 2.65 s | 3.95 s |
| All changes but the gateway's copies: the new app at a 0.2.0 charger | 88 | 0.74 s | 1.76 s | 4.58 s |
| All changes but the app's probes | 89 | 0.73 s | 1.23 s | 2.02 s |
| **All** | 98 | 0.73 s | 0.90 s | 2.07 s |

- **Copies.** `str0m` has no setting for SCTP's minimum retransmission timeout of 1 s. The gateway repeats datagrams after 20 ms instead, and DTLS discards duplicates.
- **Probes.** A page cannot repeat a datagram. Three later packets trigger a fast retransmission, and a 0.2.0 charger ignores empty messages.
- **Stream IDs.** We expected those two to suffice, but ten receipts with them took 0.91 to 2.92 s. In the slowest, the last packet of the previous channel's close was lost. Chromium reused the ID, and the gateway closed the new channel.
- **The receipt waited for the account report,** a fourth round trip with 4 kB up and 9 kB down. In three traces it was stored 0.62 s after the tap and shown after 1.0 s. This change and the previous one were not timed apart.

Our own retransmission over an unreliable channel was not built: SCTP's congestion control would still apply, and 0.2.0 chargers would not speak it.

Contacts that mostly download are limited by the congestion window:

| Datagram, flow window | 2 MB |
| --- | --- |
| 1,150 bytes, 32 KiB; 2 contacts | 26.1 and 29.9 s |
| **1,450 bytes, 32 KiB;** 5 contacts | 25.5 to 29.1 s |
| 1,450 bytes, 48 KiB; 5 contacts | 25.6 to 27.9 s |

These differences are within the noise. Larger datagrams at least save headers; a larger window risks overflowing the radio's queue ([flow control](app.md#flow-control)). The last two rows ran the gateway as a process of its own. A lost last packet of a contact still costs 1 s.

## Backups

`showSaveFilePicker` would report success, but Safari and Firefox lack it, and a download link reports nothing. The driver confirms the file instead, in every browser.
