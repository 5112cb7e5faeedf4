# A usual charger could not have a comma in its name

**Found by** an independent test of plain use, by a model.

**Symptom.** `phone usual-chargers "Inn, North"` looked for "Inn".

**Cause.** The argument parser split the list before any name was known.

**Fix.** The longest run of parts that is a name counts, also in `phone init`.

**Test.** `test_usual_charger_can_have_a_comma_in_its_name`.

**Cost.** None.
