# A phone's wrong clock moved sales to another host

**Found by** an independent test of the fixes, by a model.

**Symptom.** After five visits of a phone that was 60 days behind, other drivers' sales went to the former host.

**Cause.** The fix for [a slow charger](host-slow-clock.md) corrected each start by the reported clock offset. That is the
median of nine contacts, which one phone without an account can supply.

**Fix.** The correction and its table are removed. Counting distinct phones would not help, because anyone can create them.

**Test.** `wrong_clock_of_a_phone_moves_no_sale_to_another_host`.

**Cost.** A charger with a slow clock earns for its former host again, as in 0.3.0.
