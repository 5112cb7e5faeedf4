# An export that a spreadsheet had saved again was credited twice

**Who found it.** An independent test of bank files, by a model.

**How it showed.** A spreadsheet turned a QR reference into `5.13019E+20`. The row kept its transaction ID, and the payer's account was known, so 50.00 became 100.00.

**Cause.** Different references in one source proved different payers, even against an equal bank reference.

**Fix.** A credit's reference in scientific notation is refused, like such an ID. A reference that is another one rounded, to 15 digits or in that notation, proves nothing. The row is then known by its ID, or doubtful.

**Cost.** Such a file must be downloaded again.

**Tests.** `test_reference_that_a_spreadsheet_has_rounded_makes_no_second_payment`.
