# After another cooperative's backup, no code worked

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** A valid code failed with "The office cannot do this at the moment".

**Cause.** The wallet kept the backup's roster, and so signed for the wrong network.

**Fix.** The first request is signed for the office's roster. Once the office has accepted it, one transaction replaces the other cooperative's files.

**Cost.** Each change of key downloads the roster.

**Tests.** "a valid code works after another cooperative's backup".
