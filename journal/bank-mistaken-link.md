# A mistaken link blocked a transfer's real return

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A credit was linked to a transfer by mistake. `undo` refused, and after `assign` the transfer stayed returned.

**Cause.** Neither command removed the link.

**Fix.** Both do.

**Cost.** None.

**Tests.** `test_corrected_link_leaves_the_transfer_to_its_real_return`.
