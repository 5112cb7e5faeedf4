# The export of another account was credited if a title row named it

**Superseded** by [confirmed CSV formats](decisions/office/bank-confirmed-formats.md).

**Who found it.** An independent test of bank files, by a model.

**How it showed.** A member's 500.00 on the savings account became credit, and that account's balances became the cooperative's.

**Cause.** Only columns were searched for the exported account.

**Fix.** Without such a column, the only ordinary IBAN above the header is the account.

**Cost.** Title rows with several IBANs, or only a national number, are not checked. Nor is any CSV file while the office knows only its QR-IBAN, which exports do not name.

**Tests.** `test_refuses_an_export_whose_title_rows_name_another_account` and `test_qr_iban_alone_refuses_no_export`.
