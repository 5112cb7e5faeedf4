# A top-up avoided a replaced charger's successor

**Who found it.** An existing browser test, after the office's answers began to name retiring chargers.

**How it showed.** The top-up went to other chargers, and the replaced charger's credit stayed "Ready to use".

**Cause.** The wallet avoided the replaced charger as a retiring one. It learns of a successor only from a grant that the office redirects there, or from gossip.

**Fix.** The answer does not list a charger whose successor can hold credit.

**Cost.** Until the wallet has learned of the replacement, it may order a transfer to the replaced charger, as in 0.3.0.

**Tests.** "a top-up goes to the successor of a replaced charger, whose credit is not shown as ready".
