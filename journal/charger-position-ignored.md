# `import-chargers` ignored a corrected position

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** It reported the row as unchanged, and the charge detail records kept swapped coordinates.

**Cause.** The import wrote only to a charger without a position.

**Fix.** It corrects an imported position until a period with sales there is closed, refuses any other change beyond rounding, and lists new positions in its output and preview.

**Cost.** One table.

**Tests.** `position_is_imported_only_for_a_charger_without_one` and `closed_period_with_sales_fixes_an_imported_position`.
