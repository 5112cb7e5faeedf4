# The office's answers never cleared a failed request

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** The destination was retired before the source got the request. After 20 days of answers the wallet showed 80 of 110 kWh, and the rest as stranded.

**Cause.** Only a charger's report abandoned a request.

**Fix.** The office's newest answer abandons the open requests for a stopped destination, which a source declines. Delay alone does not count: the office may lag, and the wallet would show credit as ready that has left.

**Cost.** If the source has executed the request and the office has not heard of that, the credit is shown at the source until a later answer or report.

**Tests.** `answer_ends_a_request_whose_destination_is_retired`.
