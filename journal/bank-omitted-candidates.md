# The true duplicate was not among the candidates

**Found by** a model's review.

**Symptom.** Among 60 equal payments the original was not listed, and the note gave 50 as the whole number.

**Cause.** Candidates without a comparable detail were in no order, and the limit was silent.

**Fix.** A payer's name in the other report's message ranks first, and the note says when there are more.

**Test.** `test_ranks_the_named_payer_first_and_says_that_candidates_are_omitted`.

**Cost.** A comparison of words for each candidate.
