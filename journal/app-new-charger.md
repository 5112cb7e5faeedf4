# The app called a new charger "another charger"

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** The label of a charger that was enrolled after the phone's last exchange never opened the payment form.

**Cause.** The page read the list of chargers again only after gossip, although a charger sends its enrolment in its hello.

**Fix.** It also reads the list when a contact names a charger that is not in it.

**Cost.** None.

**Tests.** "the label of a newly enrolled charger opens its payment form" in `link.spec.ts`.
