# A top-up for a trip went to the usual chargers

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** A driver paid as the trip's card advised, and opened the app 26 hours later. None of the credit was at the trip's charger.

**Cause.** After a day the office delivers a payment itself, and it knew no plans.

**Fix.** The app sends the office what its stops can get only from a top-up, and a delivery serves those first. Until the office has that, the card names the limit of a day. Delaying the delivery instead would withhold all credit from a phone that stays offline.

**Cost.** The table `trip_needs`, and `POST trips`. The office learns those stops before the payment instead of with it. A phone that is never online between the plan and the delivery cannot tell the office, and neither does the command line.

**Tests.** `top-ups.spec.ts`, and `deliveries_serve_each_current_trip_need_once`.
