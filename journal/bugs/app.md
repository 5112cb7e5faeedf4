# Bugs: the app

## Full storage

### After a stop on a full phone, a payment failed without a message

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** The form showed no error, and replaced the typed 10 kWh by 100.

**Cause.** The failed payment discarded the unstored end of the session. The screen then asked about a second car, which unmounted the form.

**Fix.** A form stays once the driver has tapped its button.

**Cost.** The stopped session counts as running until the next poll, as it does after a reload.

**Tests.** "a payment that fails after a stop on a full phone shows its error".

### With full storage the app lost a receipt, and could not stop its session

**Who found it.** An independent test of the clients found a fault with full storage, by a model. Its details were lost, so a review of each write by a model found these two.

**How it showed.** If storage filled up between a payment and its receipt, *Check payment* showed the receipt for a moment. It then vanished, and with it the button that stops the session. And a receipt that fitted was not stored if the entries that come with it did not.

**Cause.** The check keeps its writes [in memory](#with-full-storage-the-app-could-not-stop-a-session). Marking the receipt as seen then failed, and any failed commit discarded the memory. The library lets the entries [yield to the receipt](#a-nearly-full-phone-paid-and-got-no-receipt), but in the app it writes to memory, and never sees a full disk.

**Fix.** A failed commit that has only changes of the profile keeps the memory. A receipt that is not stored is not shown, but its session is. If a commit fails without the relay cache, it is repeated without the entries, which wait for the next one.

**Cost.** Entries that do not fit are only in memory and at the charger. An answer from the office that cannot be stored still discards the memory, and the driver has to check the payment again.

**Tests.** "a receipt is stored if only the entries that come with it do not fit" and "a session whose receipt does not fit can be stopped, and the receipt is shown once it is stored".

### With full storage the app could not stop a session

**Who found it.** An independent test of the clients, by a model.

**How it showed.** "Stop charging" answered that storage is full, and the session went on.

**Cause.** The worker discards a step's output if its commit fails. That is needed only for payments and orders.

**Fix.** A stop or a poll that fails so is repeated without orders, and its writes wait in memory for the next commit. A full disk, which browsers report as any other failed write, counts like an exhausted quota.

**Cost.** What such a contact has learned is lost if the app closes before there is room. The next report has it again.

**Tests.** "with full storage the app follows and stops a session".

### A nearly full phone paid and got no receipt

**Found by** an independent test of the storage fixes, by a model.

**Symptom.** With 16 kB free, at a charger with 900 pending sales, the phone was debited and reported a storage error, at each retry too.

**Cause.** The fix in ["A phone had the receipt, but could not deliver its entry"](gossip.md#a-phone-had-the-receipt-but-could-not-deliver-its-entry) appends up to half of a window before the receipt. Its error ended the contact, and the partial append kept the space.

**Fix.** A failed append is undone. On a full disk the phone empties the files of its relay cache and tries again. If the entries do not fit, or leave no room for
the receipt, it stores the receipt without them. The entries of earlier receipts are never given up, and any other error still ends the contact.

**Rejected, on paper.** Reserving space before each payment writes up to 1 MB per sale, and refuses a driver whose receipt would fit.

**Test.** `full_phone.rs` in the harness.

**Cost.** None unless the disk is full. Entries that do not fit are only in memory and at the charger, until a save of the relay cache succeeds.

## Backups and key changes

### A backup of a revoked key counted as saved

**Who found it.** An independent test of the clients, by a model.

**How it showed.** After "Save a backup", "Lock out other phones" and "I have the file", the app asked for no new backup.

**Cause.** The confirmation did not name the key.

**Fix.** It names it, and the worker compares that with the wallet's in the same transaction.

**Cost.** None.

**Tests.** "a backup of an earlier key neither counts as saved nor replaces the current key".

### An enrolled phone could not choose a backup

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** "I already have an account" returned to Home.

**Cause.** The route was open only to a revoked phone.

**Fix.** It is open to all. A backup of the phone's own account is refused unless its key is newer or the phone's is revoked, because it would overwrite what may be the only copy of the current key.

**Cost.** None.

**Tests.** "an enrolled phone can choose a backup", and "a backup of an earlier key neither counts as saved nor replaces the current key".

### A blocked account's backup showed no address of the office

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** A new phone said "can no longer pay", and named no one to ask.

**Cause.** Only a successful reply held the address.

**Fix.** A refused app fetches `GET cooperative`.

**Cost.** The contact and the chargers' addresses are public. Every member and every label had them.

**Tests.** "a restored backup of a blocked account shows the office's address".

### After another cooperative's backup, no code worked

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** A valid code failed with "The office cannot do this at the moment".

**Cause.** The wallet kept the backup's roster, and so signed for the wrong network.

**Fix.** The first request is signed for the office's roster. Once the office has accepted it, one transaction replaces the other cooperative's files.

**Cost.** Each change of key downloads the roster.

**Tests.** "a valid code works after another cooperative's backup".

### A new key voided a transfer that was shown as on its way

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** After "Lock out other phones", a trip's 40 kWh stayed "on its way" for days and never arrived.

**Cause.** The wallet kept a travelling order of the old key, which a source with the new key ignores.

**Fix.** It signs the open orders again, and repeats them at the next contact. Until then the app says so.

**Cost.** A source must [recognize an order that it has executed](credit.md#a-transfer-moved-twice-across-a-change-of-key).

**Tests.** "a transfer that a new key has voided is sent again".

## Interrupted or concurrent payments

### A delayed payment was taken after the wallet had checked it

**Who found it.** An independent test of the core, by a model.

**How it showed.** `phone session` showed no session, the stalled connection then delivered its payment, and the
repeated purchase paid again.

**Cause.** The wallet takes the answer to its request for a lost receipt as final, but the charger's earlier offers
stayed valid.

**Fix.** Such a request voids the driver's open offers. Other polls do not, so they cannot fail a purchase.

**Cost.** A counter in memory per driver who has asked.

**Tests.** `delayed_payment_is_refused_once_the_wallet_has_checked_it`.

### An interrupted plug-in paid twice

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** The link stalled after the receipt. `phone plug-in --kwh 20` had printed nothing, and its repetition
paid again. A plug-in without a purchase between a lost receipt and the retry had the same effect.

**Cause.** The wallet saved a payment as answered when it stored the receipt, on the assumption that the caller shows it
at once.

**Fix.** A stored receipt is *unseen* until the caller marks the outcome of a purchase as seen: the command after
printing, the bindings in `get_outcome`. The web app tracks its own screen. Printing the receipt earlier was rejected,
because `--json` prints one object.

**Cost.** Wallet format version 4, which 0.3.0 cannot open. The number of writes is unchanged.

**Tests.** `purchase_is_repeated_until_its_receipt_has_been_shown`,
`wallet_of_version_3_keeps_its_stops_and_usual_chargers`.

### A lost stop of two sessions was repeated for one

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** After a cut `phone session --stop`, the next contact stopped only the newer session.

**Cause.** A query has one stop request, and the wallet always repeated that of a single session.

**Fix.** It repeats the request for all sessions, unless the offer shows a later payment, which must not be stopped.
Then each contact repeats one.

**Cost.** None.

**Tests.** `lost_stop_is_repeated_for_all_its_sessions_and_no_later_one`.

### A poll that overlapped a purchase made its retry pay twice

**Who found it.** An independent test of the clients, by a model.

**How it showed.** With the bindings, a poll's offer arrived after a purchase had sent its payment. The link broke, and
the retry paid again.

**Cause.** Any offer cleared the unanswered payment, also one that predated it. A receipt that two contacts delivered
was stored and counted twice.

**Fix.** A contact settles only the payment that it has sent or asked about. A purchase whose offer predates another
contact's payment is refused.

**Cost.** The later of two overlapping purchases at one charger must be repeated.

**Tests.** `offer_that_predates_a_payment_does_not_answer_it`, `receipt_that_two_contacts_deliver_is_counted_once`.

### A purchase repeated only one of two lost stops

**Found by** an independent test of the wallet's fixes, by a model.

**Symptom.** A stop of two sessions was lost on the link. The next contact paid for a third, and stopped only one.

**Cause.** A query holds one stop, and "all" would have included the new session.

**Fix.** The message `Stops` names the other sessions.

**Test.** `purchase_repeats_every_lost_stop`.

**Cost.** One message, which earlier chargers skip. They still get one stop per contact.

## Wrong dates, costs and readings

### A confirmed receipt had another cost than the books

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** Of two overlapping sessions, one showed CHF 1.11 without "about". The office booked 1.66.

**Cause.** The projection looked for several prices only in the delivered energy. The books hold the whole payment until its close, which pushes another session to dearer credit.

**Fix.** It looks in the paid energy.

**Cost.** Sessions in sequence can also say "about" until they are booked, because the phone does not know in which order their entries reach the office.

**Tests.** `cost_is_an_estimate_if_a_payment_may_have_held_the_cheaper_credit`, and "a confirmed receipt of overlapping sessions has the booked cost".

### A wrong phone clock dated a receipt for good

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** The date stayed wrong after the office had booked the right one.

**Cause.** The stored receipt's fields overrode the booked ones.

**Fix.** The booked time wins if it differs by over two minutes. The cost's rates follow it too.

**Cost.** None.

**Tests.** "a receipt has the booked date, although the phone's clock was wrong".

### A restored, unpaid payment dated a later receipt

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** The app said that it "went through", and gave its date and connector to a session 20 days later.

**Cause.** Any later receipt of that charger was taken for the answer, although the other phone had paid there since.

**Fix.** A restored wallet does so only within a day, in which a purchase may be a retry. Later it takes the receipts from the charger's report, with their own times.

**Cost.** A receipt does not name its payment, so within that day another phone's session can still get the payment's time, until the booked one corrects it. See also [its connector](stations.md#a-restored-payment-gave-its-connector-to-another-phones-session).

**Tests.** "a restored unpaid payment does not date a later receipt".

### A silent station's last reading looked current

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** "Charging · 0.7 kWh" stayed on screen, and 3.9 kWh were billed.

**Cause.** A reading has the time of the charger's report, not that of the meter's value.

**Fix.** The charger already omitted the power once two samples are missing, and now does so too while the station is disconnected. The app now marks such a reading as not current, so no message has changed.

**Cost.** The mark also shows between a session's start and its first sample.

**Tests.** "the last reading of a silent station is not shown as current", and `power_of_a_disconnected_station_is_unknown`.

## Credit shown or moved against expectation

### More credit moved than the app announced

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** The notice said 100 kWh, and 199.7 kWh left.

**Cause.** The preview counted only confirmed credit. In a contact with the source, its offer confirms the rest.

**Fix.** The preview counts all shown credit. The orders are as before. Limiting the orders to the old preview would only have moved the rest one contact later.

**Cost.** At another charger than the source, the unconfirmed part leaves later than the rest.

**Tests.** "no more credit moves to a new usual charger than was announced".

### A refused phone was told that its credit is ready

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** Offline, a blocked phone read "150 kWh ready here", and was then refused.

**Cause.** The form ignored that the charger had sent no report.

**Fix.** Without a report it names no amount, and says why.

**Cost.** None.

**Tests.** "a phone that the charger knows as blocked is promised no credit".

### A top-up for a trip went to the usual chargers

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** A driver paid as the trip's card advised, and opened the app 26 hours later. None of the credit was at the trip's charger.

**Cause.** After a day the office delivers a payment itself, and it knew no plans.

**Fix.** The app sends the office what its stops can get only from a top-up, and a delivery serves those first. Until the office has that, the card names the limit of a day. Delaying the delivery instead would withhold all credit from a phone that stays offline.

**Cost.** The table `trip_needs`, and `POST trips`. The office learns those stops before the payment instead of with it. A phone that is never online between the plan and the delivery cannot tell the office, and neither does the command line.

**Tests.** `top-ups.spec.ts`, and `deliveries_serve_each_current_trip_need_once`.

### Credit that had not arrived was "Ready to use"

**Who found it.** An independent test of the app in a browser, by a model.

**How it showed.** Six days after an order that no phone had carried, the app listed the credit at its destination,
which refused the sale.

**Cause.** The balance counted a transfer as arrived once it was due.

**Fix.** Only a report of its finality makes a transfer available. The app and `phone balance` say that an overdue one
is not confirmed.

**Cost.** Credit that has arrived is shown as in transit until the next report.

**Tests.** `overdue_credit_stays_in_transit_in_the_balance`; in the browser, "overdue credit is not shown as ready".

## Connections and the offline copy

### The app called a new charger "another charger"

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** The label of a charger that was enrolled after the phone's last exchange never opened the payment form.

**Cause.** The page read the list of chargers again only after gossip, although a charger sends its enrolment in its hello.

**Fix.** It also reads the list when a contact names a charger that is not in it.

**Cost.** None.

**Tests.** "the label of a newly enrolled charger opens its payment form" in `link.spec.ts`.

### The app joined without its offline copy

**Who found it.** An independent test of the clients, by a model.

**How it showed.** With 1 MB of quota it showed credit as ready, and then did not open without internet.

**Cause.** Nothing checked that the service worker was installed, and nothing repeated a failed installation.

**Fix.** The app repeats the installation, and Home says that it does not open offline until that has succeeded. No code can store an app that does not fit. Joining is not refused, because the account is intact and works once there is room.

**Cost.** None.

**Tests.** "the app says that it has no offline copy, until it has stored one".

### Polls out of range used up the browser's connections

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** After 500 failed polls, stopping and paying failed until a reload.

**Cause.** Each poll made an `RTCPeerConnection`. Chromium allows 500, and counts a closed one until it is collected.

**Fix.** After a failed poll, the app probes the address by restarting ICE on one connection, which it replaces after 50 probes. A contact follows only an answered probe. A longer interval would only have postponed the limit.

**Cost.** A reading resumes up to 3 s later. The limit is now about 25,000 probes, or six days on screen and out of range without a reload.

**Tests.** "the app follows and stops a session after 520 polls out of range", and "follows a session again after leaving its Wi-Fi" in Chromium and Firefox.

### Phones kept a withdrawn version of the app

**Who found it.** An independent test of the clients, by a model.

**How it showed.** After the office went back to an earlier package, phones never switched.

**Cause.** The file server answered `If-Modified-Since` with 304 for any older file.

**Fix.** The member API ignores that header.

**Cost.** Each check for an update downloads the service worker's script, about 2 kB.

**Tests.** "phones download an earlier version whose files are older".
