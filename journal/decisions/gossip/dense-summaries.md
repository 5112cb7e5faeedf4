# Dense summaries, and the other fixed bytes of a contact

**Decision.** From wire version 5 on, the long lists of both summaries are columns of bits. They decode to the same values as before, in about half the bytes.
