# A restore from the mirror forgot convictions, keys and issued identities

**Who found it.** Independent tests of liars and of upgrades, by models.

**How it showed.** The restored office placed credit at a convicted charger, and wrote top-ups under the key of a stolen one. It refused to install a machine again, and listed a release whose files it lacked.

**Cause.** All of these were only in files that the mirror has as of `office mirror`, or not at all.

**Fix.** The treasury keeps the evidence of convictions, the key that each log has selected, and the sealed identities, and gives them back at each start. Backups also have the identities that were issued earlier. Release files are too large for that, so `release-status` says that they must be published again.

**Cost.** Three tables of schema version 4.

**Tests.** `office_restored_from_the_mirror_places_no_credit_at_a_convicted_charger`, `office_restored_from_the_mirror_writes_no_grant_that_a_stolen_charger_reads`, `restored_office_answers_the_request_of_an_installed_machine_again`, `publication_shows_that_its_file_is_lost`.
