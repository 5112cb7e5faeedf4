# Auditing payouts

A host had only the office's statement for a payout. [The guide](../../../docs/reference/audit.md) has the rules.

## Decision

The close of a period signs one value: the base rates, the previous close, and a Merkle root. Each leaf is one host's share of one log, with the log's range and hash, the figures and a salt. A host checks their leaves against the log in their own charger. An auditor checks all leaves against an export of the signed logs.

## How a host gets the plaintext

Entries are encrypted under one key for all logs, and their signatures cover the ciphertext.

| Option | Verdict |
| --- | --- |
| The ledger key in the host's file | It decrypts every log that a phone carries |
| The keystream of each entry | Unsound: nothing commits to the keystream, so the office could choose one that yields any plaintext of that length |
| A key per log | It changes the ledger format, and covers no earlier entry |
| A zero-knowledge proof of the decryption | A proof system for two keyed hashes per session, at 1.2 million sessions a day |
| **The host's charger decrypts** | Chosen. It has the key already, never prunes its valley, and also has the sales that the office omits. A host whose valley has no charger left needs the auditor |

## What is signed

| Option | Verdict |
| --- | --- |
| An office record with all lengths | Hashes alone are 576 kB per close at 18,000 logs, which phones would carry to every charger. It would make equivocation visible without any comparison |
| One signature per share | Two parties could detect two versions only by showing each other their shares |
| A hash of every session's row | The close would read the period's sessions once more while contacts wait. The log's hash and the rates determine the rows |
| **A Merkle root over salted shares** | Chosen. A path has 15 hashes at 18,000 logs, and parties compare one fingerprint |

A log without sales has a share too. Otherwise an omitted charger would look like an idle one.

## Other choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Evidence of finality | The signed length and hash, and the charger's signatures | Certificates: no node keeps those of past lengths, a log's validators may have been replaced since, and the office judges finality by its own sets. A host gains nothing from them, because every sale of their log is either paid or listed |
| The replay | A scan of payments, closes and rate selections | The ledger's transition function: it needs the opening balances, all grants and the other logs' transfers, and no payout depends on them |
| Shared code | `compute_host_earnings` and the tariff records. The totals, the rounding and the schedule of base rates are written again | The treasury's views: a fault there would pass its own audit |
| A base rate that is off the schedule | Listed with its amount, and a discrepancy if the signed total then differs | Always a discrepancy: a backdated price and a clock that is ahead cause it in correct books |
| A close that a restore has lost | Signed again, and reported as a conflict | A flag that excuses it: a dishonest office would set it too |

The office service's test fixture audits the treasury and every host's file after each close. So all its histories of handovers, convictions, late sales and restores are tests against false alarms.
