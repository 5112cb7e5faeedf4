# One unanswered request for a sample ends the checks of the station's clock

Fixed since: requests are repeated after 80 s, doubling up to 640 s.

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** An OCPP 1.6 station with undated statuses left one `TriggerMessage` unanswered, and answered all others. A later step of its clock ended the power at 402 of 2,000 Wh, without a flag.

**Cause.** A timeout sets `ignores_sample_requests` for the rest of the connection, so no timestamp shows a [step of the clock](clock-step-expired-profile.md).

**Fix.** None: the bug is open. Not tried: after a timeout, back off for about ten times `CALL_TIMEOUT_S`. Renewals already precede the request.

**Tests.** `power_returns_after_a_clock_step_that_follows_one_unanswered_sample_request` in the stations' `profiles.rs`, which is expected to fail.
