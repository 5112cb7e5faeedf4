# A host's VAT number could not be removed

**Found by** an independent test of plain use, by a model.

**Symptom.** An emptied cell was reported as unchanged, and every later statement had VAT.

**Cause.** The import only inserted and updated numbers.

**Fix.** `none` removes the number, an import names each number that an empty cell keeps, and two rows that disagree are an
error. An empty cell does not remove it: the console's form and a sheet for one new charger leave it empty, and would drop
the VAT unnoticed.

**Test.** `vat_number_is_removed_by_none_and_an_empty_cell_is_reported`.

**Cost.** None.
