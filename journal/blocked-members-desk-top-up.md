# A blocked member's lost desk top-up could not be entered again

**Found by** a random test of restores, by a model.

**How it showed.** After a restore, the grant and the block came back. `top-up` refused the revoked key, so the cash was written off as a make-good.

**Cause.** The command looked up only current keys, although a repetition signs nothing.

**Fix.** A revoked key can repeat a top-up that its driver has been credited under that reference. The answer holds nothing about the account. The treasurer needs the old request file or the member's next phone.

**Test.** `lost_desk_top_up_of_a_blocked_member_can_be_entered_again`. **Cost.** None.
