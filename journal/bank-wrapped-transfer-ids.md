# A returned transfer went to another host

**Found by** an independent test of bank files, by a model.

**Symptom.** A return that quoted `-1 2` for transfer 12 was paid to the payee of transfer 1.

**Cause.** The number ended at the line break, and neither account nor amount was compared.

**Fix.** Digits after white space make the text quote only the file. A quoted number is compared with all that start with it,
by account and amount. Joining the digits was rejected, because an amount or a date may follow the ID.

**Test.** `test_return_with_a_wrapped_or_truncated_id_goes_to_its_own_payee`.

**Cost.** A return that fits two transfers cannot be paid again through `bank return`.
