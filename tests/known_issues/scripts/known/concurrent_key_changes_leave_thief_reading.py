"""After key changes by a lost office and by the restored one, a charger that was reported stolen reads new sales.

Promise U17 (docs/ledger-key.md#what-the-thief-can-still-read): a thief reads only the entries that a charger "wrote before
the new key reached it".

Steps: after a backup, `first` is reported stolen, and phones spread that key change. The office is lost, and restored from
the backup. `second` is reported stolen, and a phone takes that key change to all chargers. A driver then buys at `home`,
and the thief's phone carries updates to `second`. The script exports the ledger there. In the control `first` is never
reported.

Cause: `can_follow` (crates/core/protocol/src/key_change.rs:46) keeps a charger on the first key, which `second` holds,
because the other key does not exclude `first`. Only a further change by the office ends that.
"""

from scenarios import *

isolate_shared_memory()
cooperative = Cooperative(VALIDATORS, has_fake_clock=True)
run_command = cooperative.run_command
for name in ["first", "second"]:
    add_charger(cooperative, name, "valley-home")
cooperative.enroll_member("local", "M1")
cooperative.top_up("local", 100, "home")
cooperative.relay_updates()
Path("passphrase").write_text(run_command("office passphrase").stdout.splitlines()[0])
run_command("office backup backup")
cooperative.stop_server("first")
if not IS_CONTROL:
    run_command("office retire first --stolen")
cooperative.relay_updates()
cooperative.stop_server("office")
shutil.rmtree("office")
simulate_reboot()
run_command("office restore backup --passphrase-file passphrase")
cooperative.start_server("office")
run_command("office retire second --stolen")
relay_with_phone(cooperative, "treasurer", ["office", *VALIDATORS], 1)


def is_next_sale_readable():
    cooperative.advance_clock(HOUR_S)
    receipt = cooperative.buy_energy("local", "home", 7)
    relay_with_phone(cooperative, "thief", [*VALIDATORS, "second"], 4)
    require_setup(is_final(cooperative, "home", receipt), "the sale is not final at home")
    return is_final(cooperative, "second", receipt)


is_readable_before_merge = is_next_sale_readable()
cooperative.relay_updates(4, [*VALIDATORS, "office"])
print("ledger key:", cooperative.run_json("office fleet")["ledger_key"])
is_readable_after_merge = is_next_sale_readable()
report_result(
    not is_readable_before_merge and not is_readable_after_merge,
    "second reads no sale after its key change reached home",
    f"is_readable_before_merge={is_readable_before_merge} is_readable_after_merge={is_readable_after_merge}",
)
