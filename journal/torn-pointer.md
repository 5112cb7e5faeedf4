# A torn pointer ended a charger

**Found by** a review of the known limits, by a model.

**Symptom.** With half of a register's pointer old and half new, the charger never started again, although both slots were intact.

**Cause.** Nothing said which slot is the newer.

**Fix.** A slot has a trailer with its generation and the checksum of its value. If the pointer is invalid and **both** trailers are valid, the higher generation counts, and the pointer is replaced at the next open. With one damaged slot it is still an error, so a guard never goes back.

**Test.** `torn_pointer_is_replaced_by_the_new_one` and `damage_never_rolls_a_register_back` in `crates/core/storage/tests/storage.rs`.

**Cost.** 20 bytes and one small read per write. Release 0.3.0 reads only the value. A register is covered after its second write by this release, and not above 1 MB.
