# Statements coded against those that both ends hold

**Decision.** In wire version 5, a flight in a short window starts with references to up to 128 statements that both summaries list with the same counter. Their headers, frontiers and explicit hashes form a dictionary, and each frontier is coded against the cheapest of 8 with similar sums. Recorded statements shrink by 16% in downloads and 20% in uploads. Signed bytes are unchanged.
