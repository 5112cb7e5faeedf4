# Two of the app's tests could draw the same port

**Who found it.** A run of the full CI.

**How it showed.** One browser test of 122 failed with "Address already in use" when its office started.

**Cause.** Each test drew a random port, and checked only that it was free at that moment. It stays unbound until the office starts, so a parallel worker can draw it too. That is an inference: the other holder was not identified.

**Fix.** Each worker takes its ports in turn from a range of its own.

**Test.** None; the collision is random.

**Cost.** None.
