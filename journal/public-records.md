# A charger held entries that it never finalized

**Who found it.** The run of `full-roaming` 21, and an independent test of storage and recovery, by a model.

**How it showed.** C0038 held 525,000 entries that never became final. On five chargers, a phone that had missed an enrolment never carried that charger's log.

**Cause.** A charger stops decoding a log at a switch to an unknown plan. Phones uploaded plans only from their record cache, or from 500 kB of urgent records
that allowances and revocations share, and that run signs allowances. Their directory had every plan, and was never uploaded. In the other direction,
a charger offered a public record for only 96 hours, and a phone never requested one for itself.

**Fix.** A phone uploads the public records of its directory. A charger's summary has a digest of its own. A phone whose digest differs lists what it has applied,
and gets the rest. A phone also applies a public record that its cache holds and its directory has lost.

**Tests.** `first_visitor_brings_a_plan_that_later_urgent_records_have_displaced` shows the symptom without the fix: 6 entries held, none final.
`phone_learns_an_old_enrolment_at_its_first_contact` covers the other direction. The full-size run has not been repeated, so that this was C0038's only cause is an inference.

**Cost.** 11 bytes per summary once there is a public record, and about 2 bytes per public record when the digests differ.
