# Ledger format 5 and wire version 5

Release 0.6.0 has one new ledger format and one new wire version. [The protocol](../../../docs/reference/protocol.md) has the layouts.

## Changes

| Where | Change | For |
| --- | --- | --- |
| Ledger | Operation kind 26, *select signing*; the domain `cowbridge priced payment v1` | [The signed rate and date](../../bugs/0.6.0/signed-rate-and-date.md) |
| Log state | One more variant of the stored and of the canonical declarations, only while the last block selects signing | The same |
| Wire | `PricedPayment` | The same |
| Store | Version 5 of the journal and the snapshot, once format 5 is active | [Stores that a fallback can read](../../bugs/0.6.0/store-version-5.md) |
| Ledger | The record `WaiveTerminalHead` | [Ratification beyond a cited head](../../bugs/0.6.0/cited-head-blocks-ratification.md) |
| Ledger | The record `RequireSignedDates` | [Backdated sales without tariffs](../../bugs/0.6.0/backdated-sale-without-tariffs.md) |
| Wire | Bit 1 of a summary's flags, which was a `bool`, and the lists in columns of bits | [Dense summaries](dense-summaries.md) |
| Wire | `ReceiptCommitments` | Conflicting receipts whose entries are withheld |
| Wire | `CodedStatement` with a first byte of 16 to 23 | [The dictionary coding](statement-dictionary.md) |
| Wire | Extensions 4 and 5 of a summary, in every version: earlier releases skip them | Overloaded chargers; accusations that wait for entries |
| Wire | Extensions 6 and 10 of a summary, likewise | [Downloads by destination](download-destination.md) |
| Wire | `DecisionOffer`, `DecisionRequest`, `DecisionProof`, `DecisionRejection` | [Decision proofs](../../bugs/0.6.0/abandoned-logs-diverge.md) |

## Rules for every addition

- **A message** takes the next tag. It is sent only if `Link::get_wire_version` is at least 5. Peers of 0.4.0 and 0.5.0 speak 3 and 4.
- **An extension of a summary** takes the tag 7, 8, 9, or one from 11 on. All of them share 127 bytes, and 10 is omitted if it does not fit.
- **An operation or a record** is written only if `Directory::can_write_format(LedgerFormat::VERSION_5)`. Readers accept it always. Kind 31 of an operation is reserved for tests.
- **A trial** runs with the release of its fallback. It then writes no format 5 and speaks wire version 4, so version 5 tells a phone that the charger can write the format.
- **Stored and canonical states** keep their bytes until a log uses format 5. Otherwise validators of two releases certify no snapshot, and a fallback does not start. New local data goes into new files.
- **No new `CommitmentTag`** before the activation: 0.5.0 refuses to sign it.
- **A wallet that must sign never falls back to a link,** whatever version, clock or quote a charger shows.
- **The signed date of a sale** is `LogState::get_sale_minute`, which the office [compares with the charger's](../../bugs/0.6.0/phone-clock-dates-a-sale.md). `get_minute` stays the charger's own clock, which no driver can set.
- Each addition has a test vector and a value in the fuzzer's generators.
