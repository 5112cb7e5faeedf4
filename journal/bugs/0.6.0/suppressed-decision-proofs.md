# Decision proofs that were never built, or never arrived

**Who found them.** Independent tests and readings of the [decision proofs](abandoned-logs-diverge.md), by models. No release had them. Each left an entry final at one charger only.

| Cause | Fix | Test in `decision_proofs.rs` |
| --- | --- | --- |
| A certificate's signatures counted only with their signers' statements | A signature shows that its signer's set requires the planned one, since no other validator signs | `certificate_is_ratified_without_the_statements_of_its_signers` |
| The tally ignored branches, and the longest proof evicted all others | Claims are kept per proof. Only a length that is traced to one branch evicts a proof; another suppresses it in three contacts of four | `proof_on_mixed_branches_does_not_suppress_the_true_one` |
| A proof was relayed with its padding | A charger selects the signatures as if it built the proof | `charger_relays_a_proof_without_its_padding` |
| A proof above a quarter of the window never travelled | One contact in four gives it 7/8 of the remaining bytes. One above 128 KiB is split by logs | `proof_above_a_quarter_of_the_window_travels` |
| A phone uploaded a false proof for a week, and took no true one | It keeps both, and drops a proof at its third `DecisionRejection` | `phone_drops_a_false_proof_and_carries_the_true_one_beside_it` |
| `abandon-log --blocked` omitted a retired log without credit or pending entries | It lists every log under an open plan that destroyed validators block | `retired_log_without_credit_is_blocked_if_its_validators_are_destroyed` |

`certified_witness_proves_nothing.py` shows the first on real processes. It deleted the courier's statements at the witness, which also kept two new validators from ever hearing the other two. It now hides them for that contact only, and still fails without the fix.

**Certificates.** 0.5.0 promised that no voting rule reads a certificate. That cannot hold together with equal ledgers: the certificate is the witness's only evidence, and a closed plan certifies nothing. So its signatures count as the accepts that they are, under the usual thresholds.

**Cost.** While a log is unsettled, a quarter of the contacts repeat its proof, about 40 kB per valley. A proof that a seal excludes never settles, and caches would pass it around for good. So it carries its age, and is dropped after 60 days (`proof_that_is_never_settled_stops_circulating`).

**What stays.** A proof of one log is one message. It cannot travel if it exceeds 256 KiB or the window, as when a fast quorum needs several padded statements. No test has a proof that is split by logs.
