# The upgrade returns advances of phones that were replaced before it

**Who found it.** An independent test of upgrades, by a model.

**How it showed.** After the upgrade from 0.3.0, two members got 9.3 kWh and 1.7 kWh as grants of kind `forgiveness`. No upgrade step said so.

**Cause.** It is the repair of an earlier bug. Release 0.3.0 promised that a revoked key costs its member at most one driver limit, but collected more. The office computes what is forgiven from the whole ledger, so it returns the excess of earlier cases too.

**Decision.** It stays, and the changelog's upgrade steps name it. Leaving earlier key changes out would keep money that the victims do not owe, and would collect the debts that 0.3.0 has written off.

**Cost.** The records of 0.3.0 do not tell a wallet's own key change from a clerk's, so both count as decisions, as they did in that release.
