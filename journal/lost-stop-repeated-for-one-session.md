# A lost stop of two sessions was repeated for one

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** After a cut `phone session --stop`, the next contact stopped only the newer session.

**Cause.** A query has one stop request, and the wallet always repeated that of a single session.

**Fix.** It repeats the request for all sessions, unless the offer shows a later payment, which must not be stopped.
Then each contact repeats one.

**Cost.** None.

**Tests.** `lost_stop_is_repeated_for_all_its_sessions_and_no_later_one`.
