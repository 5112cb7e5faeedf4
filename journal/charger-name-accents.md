# A charger's name with decomposed accents was not found

**Found by** an independent test of plain use, by a model.

**Symptom.** `enroll-charger Brücke` failed for a roster that had `u` and a combining diaeresis.

**Cause.** Names were compared as bytes.

**Fix.** The directory, `import-chargers`, receipts, disputes and the payout commands compare canonical decompositions, and prefer an exact match.
Rosters are signed, so they stay as they are.

**Test.** `test_charger_names.py` and `dispute_finds_a_charger_by_another_unicode_form_of_its_name`.

**Cost.** None.
