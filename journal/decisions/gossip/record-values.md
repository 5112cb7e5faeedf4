# Values and payees in office records

**Decision.** A top-up states the money that has bought its energy and the money that has repaid a debt. A host change states its payee, encrypted for the office alone. Both follow the
fields that release 0.4.0 reads, so they need no activation.

**Problem.** A restored office got its grants and host changes back from the chargers. A grant had only energy, so a lost price and a repaid debt looked alike. A host change had only a hash
of the payee, so the treasurer had to import it again, and the office had to guess which lost change that repeated.

| Option | Verdict |
| --- | --- |
| New kinds of record in format 4 | Every grant between the office's upgrade and the activation would still lack its value, and one offline charger can delay that for months |
| A second record per top-up | Nearly every record is a top-up, so their number would double, and either could return without the other |
| The payee in a sealed record | Every charger holds the ledger key, so a thief would read hosts' names |
| **Fields at the end of the annex** | Old readers skip them. Padding is zeros and an exhausted rANS state yields a clear flag, so old records decode as having none |

In the test vectors, a value adds 2 bytes to a body of 17, and 5 with a repaid debt. In one `sim` run of 40 chargers and 400 drivers, the records grew from 12,536 to 13,062 bytes,
and the mean download from 14,811 to 14,825. A charger can read the value, which says little beyond the energy at a published price, and whether a debt was repaid.
