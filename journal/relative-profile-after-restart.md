# A station that rejects absolute profiles stalled after a restart

**Found by** an independent test of the fixes, by a model.

**Symptom.** A slow car got 533 of 1,200 Wh. Release 0.3.0 served it.

**Cause.** The rejection was honoured only where an absolute profile was preferred, and not where the transaction's age is uncertain.

**Fix.** After a rejection every profile is relative.

**Test.** `station_that_rejects_absolute_profiles_gets_relative_ones_after_a_restart` in `profiles.rs`.

**Cost.** Such a station's cutoff rests on the charger's estimate of the transaction's age.
