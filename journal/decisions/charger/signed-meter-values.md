# Signed meter values

**Decision.** A charger keeps the OCMF records of a session in files of their own, under the payment and its payer. A phone names the last record that it has from that charger, and gets the later ones of its closed sessions. Transparency software verifies them; nothing in cowbridge does.

| Option | Verdict |
| --- | --- |
| The records in the ledger | No. A record has about 700 bytes and a session 6, so the ledger would grow a hundredfold |
| Their hash in the close | No. Even 8 bytes double the ledger, and the stop can arrive after a timeout has closed the session. The meter's signature and the receipt already prove both sides of a dispute |
| In the `stations` register | No. It is rewritten with every sample, and release 0.4.0 must read it during a trial |
| The charger marks what it has sent | No. A cut contact would lose the record, and a restored phone would never get it |
| The phone names a sequence number | No. Sessions close out of order, and a late stop belongs to an old one |
| **The phone names the hash of its last record** | Chosen. It costs 5 to 13 bytes per identified contact and no field in the wallet. If either end has lost its files, the charger starts from its oldest record |
| The charger verifies against a pinned key | Not built. OCMF allows seven curves, and a bill must not depend on a signature that arrives last. The driver has to compare the key with the meter's label in any case |

A station's `context` is often missing, so the signed reasons of the readings (`TX`) decide whether a record is a start or an end. The Transparenzsoftware rejects a transaction with two starts or two ends, so the export keeps the first start and the last end.

The phone always stores the last record of a batch, even a duplicate. It first stored only new ones: a charger that had lost the phone's last record then repeated its oldest 32 KiB at every visit, and a driver with more than about 20 sessions there got nothing new.

**Checked against the Transparenzsoftware 1.4.1** (its OCMF verifier and command-line processor, built without the SML and RSA formats). It verifies the simulated meter's export. The first transaction of each of 23 of its sample files went through a station, a charger and a phone: all arrive, and 15 verify. It also refuses the other 8 as it ships them. The first run had lost records that begin with white space, and had exported a key in Base64 as text, with which a genuine record looks forged.

**Limits.** A start record that an OCPP 2.0.1 station sends before the payment is only in memory until then. A record that arrives after both the session's close and a restart is dropped, unless an earlier record names the payer. No real meter has been tried.
