# A charger's name with decomposed accents was not found

**Found by** an independent test of plain use, by a model.

**Symptom.** `enroll-charger Brücke` failed for a roster that had `u` and a combining diaeresis.

**Cause.** Names were compared as bytes.

**Fix.** The directory, `import-chargers` and the payout commands compare canonical decompositions, and prefer an exact match.
Rosters are signed, so they stay as they are.

**Test.** `test_charger_names.py`.

**Cost.** None.
