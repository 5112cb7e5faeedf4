# A top-up is refused if the only usual charger is retiring

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** `phone top-up request` said that every charger is retired, convicted or accused. Another charger was in good standing, but the driver had removed it from the usual chargers.

**Cause.** `Phone::split_grant` excludes removed usual chargers even if no other charger is usable, so the request has no parts.

**Fix.** The split falls back to all usable chargers if it is empty.

**Tests.** `top_up_falls_back_to_a_removed_usual_charger_if_the_only_usual_one_is_retiring` in the harness's `office_answers.rs`.
