# Open bugs without an expected failure

Each of these is in the [known issues](../../../README.md#known-issues), and no test is expected to fail for it.

## No assertion that a fix could meet

| Bug | Why |
| --- | --- |
| A log stalls once its quorum set is blocked | Finality without a quorum would be unsafe. `stalled_logs.rs` asserts the stall and its remedy |
| A payee is paid twice if the bank executes a rejected transfer | The office cannot prevent that. It books the debt |
| Only a new genesis helps against a stolen office key | There is no recovery operation to call |
| The options that end the office's wait after a reboot can cause conflicting finality | Only if the treasurer's statement is false. The wait itself has a test |
| The manual contradicts itself | It is prose |

## Too large, or timed

| Bug | Why |
| --- | --- |
| With 400,000 members, collections and contacts time out | It is a timing on a busy machine |
| Missed targets for memory, closures, rural traffic and weekly visits; chargers that end behind among 1,800 or 5,400 | Only full-size runs show them |
| A charger lacks the certificate of a distant log's last transfer for over a week | Seen in one large run, and not traced |
| `sim` takes 20 times the CPU time of release 0.4.0 | It is a timing, and no counter of the extra work is known |
| Visitors can occupy the gateway, or raise its memory to 169 MB | It takes 256 real connections, and a measurement of memory |
| The robustness run corrupts a register by its own race | It is a race of that test |

## Not written yet

| Bug | What a test needs |
| --- | --- |
| The audit passes forged logs and deferred sales | A ledger file that a dishonest office has written |
| A lying proposer delays snapshots | A proposal of old lengths that differs from an honest one built ahead |
| A contact after a fork ends with invalid signatures | One of 6 seeds in 2,500, which were not recorded, or a directed collision of fingerprints |
| `finality_stalled` clears by itself, and `log_blocked` is false after idle weeks | A short case. They were seen in simulated years, and not traced |
| A thief locks the owner out with the recovery code on the phone | A browser test. The office cannot tell the two apart |
| A tampered charger logs another rate or date for the payment of a wallet of 0.5.0 | That wallet under a tariff. Only the form without tariffs has a test |
| A charger without a clock battery dates sales by its last known time | A case with one member and a long power cut |
| A voucher under a slow charger clock reprices an earlier session | A grant that the log of that charger has not cited |

## One form has a test, and these have none

- Double votes go unproven before `activate-format`, or beyond 2,048 kept blocks.
- A valley above 200 KiB, or a roster above 125,000 indexes, gets no checkpoints.
- A receipted sale is lost after a reissued receipt, or a backlog that the phone could not take.
- A restore without a mirror grants a replacement or a settlement twice, and reverts names and disputes.
- A late sale after a refund is the cooperative's loss.
- A retirement leaves credit in doubt.
- An unreported clock error gives the former host the new host's sales.
- A meter reset inside a huge message leaves energy unbilled.
- A restart just after the close drops a signed meter value.
- An excluded charger reads sessions after concurrent key changes.
- Accounts that were evicted before format 4 are stored in plaintext.
