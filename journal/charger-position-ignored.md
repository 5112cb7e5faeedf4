# `import-chargers` ignored a corrected position

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** It reported the row as unchanged, and the charge detail records kept swapped coordinates.

**Cause.** The import wrote only to a charger without a position.

**Fix.** It corrects an imported position until a period with sales there is closed, refuses any other change beyond rounding, and lists new positions in its output and preview.

**Cost.** One table.

**Tests.** `imported_position_is_corrected_until_a_period_is_closed` and `closed_period_with_sales_fixes_an_imported_position`.
