"""The CPU time that a charger needs for a change of the ledger key, and for a start, is cubic in the number of changes.

Steps:
1. The office changes the key 260 times. `retire --stolen` does so at once, in place of a retirement and a week's wait.
   A phone takes each change to one running charger.
2. The script reads that charger's CPU time for the changes 56 to 65, and for the changes 251 to 260.
With --control the phone visits the charger only for those twenty changes.

Expected: four times as many earlier changes cost at most eight times the CPU time, or at most 100 ms per change.
Actual: a change takes about 12 ms at first, and about 750 ms after 260 changes, on a server's CPU. The charger sells
nothing meanwhile, and each start takes 480 ms for the same work. If the ARMv7 board of docs/charger-cost.md is 15 times
slower, a change takes an estimated 11 s after five years and 90 s after ten. Real changes exclude more chargers, which
adds to it. The watchdog ends a charger after 120 s.
"""

from limit_cooperative import OFFICE, read_cpu_ms, require_condition, run_main

CHANGE_COUNT, SAMPLE_COUNT = 260, 10
SAMPLE_STARTS = [CHANGE_COUNT // 4 - SAMPLE_COUNT, CHANGE_COUNT - SAMPLE_COUNT]
MAX_RATIO, MAX_CHEAP_CHANGE_MS = 8, 100


def deliver_key(cooperative):
    for server in (OFFICE, "a"):
        result = cooperative.plug_in("courier", server)
        require_condition(result.get("is_synced"), f"the contact with server={server} has failed: {result}")


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": ["a", *[f"c{index}" for index in range(CHANGE_COUNT)]]})
    cooperative.install_charger("a")
    cooperative.top_up("driver", "a", 10)
    sample_ms = [0, 0]
    for index in range(CHANGE_COUNT):
        samples = [sample for sample, start in enumerate(SAMPLE_STARTS) if start <= index < start + SAMPLE_COUNT]
        if index in SAMPLE_STARTS:
            deliver_key(cooperative)
        cooperative.run_office("retire", f"c{index}", "--stolen")
        if samples or not is_control:
            old_cpu_ms = read_cpu_ms(cooperative.processes["a"])
            deliver_key(cooperative)
            for sample in samples:
                sample_ms[sample] += (read_cpu_ms(cooperative.processes["a"]) - old_cpu_ms) / SAMPLE_COUNT
    key_count = (cooperative.directory / "a.log").read_text().count("new ledger key")
    require_condition(key_count >= (2 * SAMPLE_COUNT if is_control else CHANGE_COUNT), f"key_count={key_count}")
    cooperative.restart_server("a")
    print(f"start_cpu_ms={read_cpu_ms(cooperative.processes['a']):.0f}")
    cooperative.buy_energy("driver", "a")
    max_ms = max(MAX_RATIO * sample_ms[0], MAX_CHEAP_CHANGE_MS)
    print(f"early_change_ms={sample_ms[0]:.0f} late_change_ms={sample_ms[1]:.0f}")
    expected = f"at most {max_ms:.0f} ms for a late change"
    return expected, expected if sample_ms[1] <= max_ms else f"{sample_ms[1]:.0f} ms"


run_main(run_case)
