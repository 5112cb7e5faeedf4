# A make-good with a void reference recorded nothing

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The command reported success.

**Cause.** The void payment was taken for a repetition.

**Fix.** A void payment is ignored, as in imports.

**Test.** `make_good_can_reuse_a_void_reference`.

**Cost.** None.
