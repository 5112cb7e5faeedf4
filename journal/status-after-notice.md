# The status showed the old slack right after a retirement notice

**Who found it.** An independent test of the core, by a model.

**How it showed.** For some seconds after `retire`, `validators status` listed no retiring validator.

**Cause.** The office loaded the notices before each transaction, and a read starts none.

**Fix.** It loads them after a transaction too.

**Cost.** Three small queries per transaction.

**Tests.** `status_shows_a_retirement_notice_at_once`.
