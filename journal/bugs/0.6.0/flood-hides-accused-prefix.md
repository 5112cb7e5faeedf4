# A quiet charger never convicted a flooder

**Who found it.** A run at full size, in which a charger with four visits lacked one of 46 proofs. A model traced it to this cause on 327 chargers.

**How it showed.** The flooder's invalid entry was number 630. A charger that only followed its valley relayed entries 4,095 down to 384, and the quiet charger never got the first 630.

**Cause.** The relayed prefix ended at the end of the valid entries, which only a charger that applies the log knows. Any other sent the held entries, newest first. A false receipt had no limit at all.

**Fix.** The prefix ends at the accused entry, which the accusation names, or at the accepted length if that is greater. A phone that holds only the end of the flood, so that its summary says nothing about earlier entries, gets the prefix once, with the accusation.

**Tests.** `flood_after_the_accused_entry_does_not_displace_its_prefix` and `phone_that_holds_only_the_end_of_a_flood_gets_the_prefix_with_the_accusation`.

**Cost.** One decryption of 150 bytes per contact and recent false receipt.
