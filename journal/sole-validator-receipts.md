# A sole validator's final receipts stayed pending

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** Once the office had issued a second key, or with an office of release 0.3.0, a pilot's receipts were never shown as final.

**Cause.** The wallet awaited the word of a second charger, which did not run.

**Fix.** The only validator in the newest plan of the log's valley needs no second.

**Cost.** A phone that lacks a later plan still takes that charger's word.

**Tests.** `receipt_is_final_on_the_word_of_its_sole_validator`.
