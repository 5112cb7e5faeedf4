# A public founding record put the office on hold for good

**Who found it.** An independent test of the guards against visitors, by a model.

**How it showed.** A visitor sent back a record from the roster file, directly or through a charger. The office then lacked 4 billion records, and `office resume` never ended.

**Cause.** Founding records have numbers near 2^32, and valid signatures. Only the installation filtered them, so a node held one that arrived, and the office took every lower number for signed.

**Fix.** `Replica::insert_record`, through which every record passes, refuses them. A snapshot, the office's guard and the treasury drop those that 0.3.0 has stored. The hold that they caused ends with `office resume`.

**Cost.** None.

**Test.** `founding_records_from_a_visitor_put_no_office_on_hold`.
