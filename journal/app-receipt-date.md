# A wrong phone clock dated a receipt for good

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** The date stayed wrong after the office had booked the right one.

**Cause.** The stored receipt's fields overrode the booked ones.

**Fix.** The booked time wins if it differs by over two minutes. The cost's rates follow it too.

**Cost.** None.

**Tests.** "a receipt has the booked date, although the phone's clock was wrong".
