# A confirmed receipt had another cost than the books

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** Of two overlapping sessions, one showed CHF 1.11 without "about". The office booked 1.66.

**Cause.** The projection looked for several prices only in the delivered energy. The books hold the whole payment until its close, which pushes another session to dearer credit.

**Fix.** It looks in the paid energy.

**Cost.** Sessions in sequence can also say "about" until they are booked, because the phone does not know in which order their entries reach the office.

**Tests.** `cost_is_an_estimate_if_a_payment_may_have_held_the_cheaper_credit`, and "a confirmed receipt of overlapping sessions has the booked cost".
