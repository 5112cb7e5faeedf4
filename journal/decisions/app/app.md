# The driver's app

**Decision.** The app is a web app around the Rust wallet. It reaches a charger through a WebRTC gateway, and commits to IndexedDB before it shows any result.

A phone was a Linux command, and a top-up was two files. A native app could be neither built nor tested without the vendors' SDKs, so the app is a web app around the Rust wallet. An earlier trial had chosen WebRTC: an HTTPS page cannot open `ws://` to a local host in Safari, and WebTransport certificates last 14 days, which would tie payment to offline clocks.

All times below are from a shared 32-core machine, at load averages of 15 to 75.

## The link

| Option | Verdict |
| --- | --- |
| A second transport inside the charger's event loop | Not built: it would repeat admission, eviction, the window and the timeout |
| **A gateway that connects each data channel to the charger's own TCP listener** | Both links have the same limits by construction. It has no configuration: UDP on the same address |

One connection carries many contacts, each on its own channel. A new connection took 134 ms, and a new channel 1 to 16 ms. The app asks for the session's status every 3 s, so this matters. 1,500 channels in a row worked on one connection.

We feared that Chromium would need a default route, which a charger's Wi-Fi did not give ([Firefox does need one](app-link.md)). In a network namespace it connected with an address and no route (177 ms), and never with loopback alone. `--allow-loopback-in-peer-connection` changed nothing.

### Flow control

The first version left it to SCTP. The link had 100 kB/s for both directions together, and a queue of 50 packets.

| | Bytes on the link per 2 MB contact | Dropped packets | Contact |
| --- | --- | --- | --- |
| SCTP's windows (1 MB up, 128 kB down), 4 contacts | 2.54 to 2.87 MB | 142 to 631 | 25.7 to 30.4 s |
| **32 KiB in flight each way**, 4 contacts counted and 2 timed | 2.38 to 2.41 MB | 0 | 24.6 and 24.9 s |

Slow start overran the queue, and the upload then stalled for 3 to 4 s, twice. `str0m` cannot advertise a receive window below 1 MiB, and a browser's `bufferedAmount` ignores bytes in flight. So the gateway acknowledges in text messages. That also cut its buffer per connection from 2 MB to 32 kB. The link's floor is now 24 s; the remaining 0.4 MB are packet headers and acknowledgements.

## Storage

| Option | Verdict |
| --- | --- |
| Synchronous handles of the origin private file system, behind `Disk` | Not built: opening a handle is asynchronous, so every file name must be known ahead, and there is no portable atomic rename |
| **Files in memory, and one strict IndexedDB transaction before any result leaves the worker** | The wallet and its receipts change together. After a failed commit the worker drops its memory and reloads |

For two tabs we planned a Web Lock. A suspended tab keeps its lock, so the new tab would have to steal it, and the old one could then still write. Each commit is a compare-and-swap on a revision instead. A broadcast only tells the old tab to show a message. One test suppresses that broadcast.

The kill test lets the first N messages of a payment pass, between page, worker and charger, and crashes the renderer, for every N. It asserts that it has met all five outcomes: not begun, unpaid, receipt fetched later, stored but not shown, and shown.

Lowering the quota of an open database had no effect in Chromium, so the test of full storage fills a real quota. Writing it showed that an exception between two requests would have committed half a batch.

## The relay cache

Each contact rewrote the whole cache (16 to 17 MB in the charger benchmark), and each start hashed all of it.

| Option | Verdict |
| --- | --- |
| Log the messages received, and replay them | Not built: replay would have to repeat every eviction decision |
| One log of differences | Not built: compaction rewrites everything at once, and loading is one long step |
| **34 logs of differences, each rewritten when half of it is obsolete** | A contact that downloaded 1,582 kB wrote 1,712 kB, and one of 291 kB wrote 355 kB. One of 133 kB wrote 1,481 kB, because partitions were due |

The differences come from comparing the cache with a copy that shares its data, so no code that changes the cache knows of storage. Over time, rewrites should about double the bytes written.

Loading 28 MB takes 0.66 s of CPU time in WebAssembly, and 84 MB of memory; opening the wallet takes 16 ms. A sale needs none of the bulk, so it loads in the background, in steps of at most 40 ms, and pauses during a sale. At first a contact waited for the rest after its sale, and ended 31 to 35 s after the tap. The app now hangs up after the receipt, finishes loading (3 to 6 s at a quarter of the speed), and starts a second contact with its own 30 s.

A payment still waited for the loading step that was running at the tap: 160 to 220 ms in two traces. With regional quorum sets in the fixture, six receipts took 726 to 1,473 ms, one of them over the target. Pausing the load while the payment form is open, and reusing the `Intl` formatters, brought that to 594 to 698 ms. The two changes were not timed apart.

## Slowing the browser

DevTools' CPU throttling is a setting of the page, and the wallet runs in a worker. The benchmark instead suspends every browser process for three quarters of the time, which also slows WebRTC and IndexedDB.

Two apparent stalls in early runs were the benchmark's error: it reported a short follow-up contact instead of the full one. That follow-up was a real waste, though, and is gone.

## Joining

- An invitation is bound to the account's current key record. Deleting its row after use would not be enough: a restored backup would make a used replacement code valid again.
- The wallet's key is stored before the code is sent, and an enrolled key may repeat a used code. A lost reply therefore costs no second letter.
- A challenge from the office replaces a timestamp, because phones' clocks can be years off.
- The office learns the ledger only from phones, over TCP, which no browser can open. With only apps on the road its books would have stayed empty, so the member API also carries contacts.
- With 1,800 chargers and 40,000 members, `invite-all` took 1.05 s. Over 100 wallets without sessions, joining took 5.8 ms at the median and reading the account 3.1 ms (development build).

## Packages

`dpkg-shlibdeps` finds no libraries of another architecture, so the script reads the glibc version from the binary. The arm64 package was built with Rust 1.94 and two feature gates, because no newer standard library for that target was at hand. Its binary printed its version under `qemu-aarch64`. `hostapd` parsed its configuration and then found no radio. The armhf build, the office's systemd unit and the `systemd-networkd` file have not run.

## A wrong guess

The app took a final payment for an ended session, since finality takes days. With fast couriers it takes seconds, and the stop button would have vanished. Only the close ends a session now.
