"""A phone's invitation that a limit has voided works again once the limit is lifted.

Steps: a phone without a limit invites a further one, also without a limit. The clerk limits the inviting phone, and
`phones list` no longer shows the invitation, so there is nothing to revoke. Some days later the clerk lifts the limit.
A third party redeems the old code, and collects a share of the member's next payment. The control keeps the limit.

Expected: 403. Actual: 200, and the new phone gets half of the payment.
"""

from member_api import MemberClient
from wallet_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result, require_setup

cooperative = Cooperative(["home", "work", "lake", "pass"], has_app=True)
inviter = MemberClient(cooperative, "inviter")
status, _ = inviter.request_account(cooperative.run_json("office invite M1")["code"], "RECOVERY")
require_setup(status == 200, f"join: status={status}")
status, invitation = inviter.invite_phone("name=Private", "RECOVERY")
require_setup(status == 200, f"POST phones: status={status} body={invitation}")
cooperative.run_command("office phones set M1 --monthly-limit 50.00")
require_setup(
    not cooperative.run_json("office phones list M1")["invitations"], "the limit has not voided the invitation"
)
cooperative.advance_clock(5 * DAY_S)
if not IS_CONTROL:
    cooperative.run_command("office phones set M1 --no-limit")
cooperative.import_payment("M1", 8_000)
status, _ = MemberClient(cooperative, "invitee").request_account(invitation["code"], "OTHER", parts_wh=[(0, 1_000)])
total_wh = cooperative.get_balance("invitee")["total_wh"]
report_result(status == 403 and total_wh == 0, "status=403 total_wh=0", f"status={status} total_wh={total_wh}")
