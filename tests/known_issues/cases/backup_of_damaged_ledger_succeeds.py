"""`office backup` finds that the ledger which it has copied is damaged, and reports success.

Steps: 66 sales are final and archived. Two backups, eight days apart, sign the watermark that lets chargers prune them.
One bit of the office's `archive` flips. The treasurer takes two more backups, and keeps those two. The office is lost,
and restored from both. The control flips no bit.

Expected: the two backups hold the sales, or `backup` fails or raises an alarm, so that the treasurer keeps the earlier
ones.
Actual: both commands print "Wrote", exit with 0, and raise no alarm; `reconcile` passes. After the restore, the office
lacks entries that chargers may have pruned. One flipped bit has reached all three copies. Each `backup` has itself
found the damage while it computed the watermark, and has only written a warning to the server's log. The server's own
scrub finds it up to a day later, and `backup` goes on succeeding afterwards.
"""

import shutil
from pathlib import Path

from operator_cooperative import DAY_S, IS_CONTROL, Cooperative, flip_bit, report_result, require_condition, wait_until

SALE_COUNT = 66
# The archive begins with the first block of the first log.
BLOCK_OFFSET = 200

cooperative = Cooperative()
cooperative.create_office()
Path("app").mkdir()
Path("app/index.html").write_text("app")
Path("office/app.toml").write_text(
    'url = "http://localhost:16443"\nlisten = "127.0.0.1:16443"\napp_directory = "../app"\n'
)
cooperative.start_all_servers()
cooperative.top_up("M1", "alder", 400)
for _ in range(SALE_COUNT):
    cooperative.buy_energy("M1", "alder")
cooperative.relay_until_booked("M1", SALE_COUNT)
cooperative.stop_all_servers()
# These records fill the journal, as weeks of sales would, so that the next contact makes the office archive its blocks.
for index in range(22):
    cooperative.run_office(f"vouchers issue elm --seller Shop --count 500 --value 20.00 --output codes-{index}.csv")
cooperative.start_server("office")
cooperative.relay_updates(1)
wait_until(lambda: Path("office/data/snapshot").exists() and Path("office/data/journal").stat().st_size < 10_000)
cooperative.stop_server("office")

for name in ["first", "second"]:
    cooperative.run_office(f"backup {name}")
    cooperative.advance_clock(8 * DAY_S)
alarms = cooperative.list_alarm_kinds()
if not IS_CONTROL:
    flip_bit("office/data/archive", BLOCK_OFFSET)
kept_backups, is_noticed = ["first", "second"], False
for name in ["third", "fourth"]:
    result = cooperative.run_office(f"backup {name}", check=False)
    new_alarms = sorted(set(cooperative.list_alarm_kinds()) - set(alarms))
    print(f"backup={name} exit_code={result.returncode} new_alarms={new_alarms}")
    is_noticed |= result.returncode != 0 or bool(new_alarms)
    if not is_noticed:
        shutil.rmtree(kept_backups.pop(0))
        kept_backups.append(name)
require_condition(not (IS_CONTROL and is_noticed), "a backup of an intact ledger has failed or raised an alarm")

cooperative.lose_office()
print(cooperative.restore_office(" ".join(kept_backups)).output.splitlines()[1])
export = cooperative.run_office("export-audit-ledger ledger", check=False)
print(export.output)
report_result({"has_every_sale": True}, {"has_every_sale": export.returncode == 0})
