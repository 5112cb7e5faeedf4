# A reference in a number format was credited twice

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A spreadsheet saved a QR reference as `513019123456789000000.00`, and 50.00 became 100.00.

**Cause.** The test for a [rounded reference](bank-rounded-references.md) knew only plain digits and `E+`.

**Fix.** It ignores separators of thousands, a fraction of zeros, and the exponent's sign.

**Cost.** None.

**Tests.** `test_reference_in_a_number_format_makes_no_second_payment`.
