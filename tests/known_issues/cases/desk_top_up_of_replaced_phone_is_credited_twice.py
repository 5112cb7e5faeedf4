"""Step 4 of the recovery credits a desk top-up twice if its member has moved to a new phone since.

Steps: after the backup, M1 pays for 25 kWh at the desk, charges, and later moves to a new phone with `replace-phone`.
Phones carry both records to every charger. The office is lost and restored. The treasurer repeats the top-up under its
reference, with a new request from M1's present phone, and finishes the recovery. In the control M1 keeps the phone.

Expected: M1 has 120 kWh and no debt. The repetition credits nothing, or waits for the grant.
Actual: it credits 25 kWh again. Once the first grant returns, M1 has 145 kWh and owes 10.00, although the treasurer has
released nothing early.
"""

from operator_cooperative import IS_CONTROL, Cooperative, report_result, wait_until

REPEAT_COMMAND = "top-up {phone}.request --kwh 25 --reference desk-1 --output {phone}.answer"

cooperative = Cooperative()
cooperative.create_office()
cooperative.start_all_servers()
cooperative.top_up("M1", "alder")
cooperative.run_office("backup backup")

phone = "M1"
cooperative.write_request(phone, "alder", 25)
cooperative.run_office(REPEAT_COMMAND.format(phone=phone))
cooperative.run_command(f"phone -d {phone} top-up apply {phone}.answer")
cooperative.buy_energy(phone, "alder", 5)
cooperative.relay_until_booked("M1", 1)
if not IS_CONTROL:
    phone = "new-phone"
    cooperative.write_request(phone, "alder")
    cooperative.run_office(f"replace-phone M1 {phone}.request --output {phone}.answer")
    cooperative.run_command(f"phone -d {phone} top-up apply {phone}.answer")
cooperative.relay_updates(3)
cooperative.lose_office()

cooperative.restore_office("backup")
cooperative.start_server("office")
cooperative.write_request(phone, "alder", 25)
repetition = cooperative.run_office(REPEAT_COMMAND.format(phone=phone), check=False)
print("step 4:", repetition.output)
cooperative.relay_updates(4)
if repetition.returncode:
    print("step 6:", cooperative.run_office(REPEAT_COMMAND.format(phone=phone)).output)
wait_until(lambda: cooperative.relay_updates(1) or cooperative.run_office("resume", check=False).returncode == 0)
cooperative.run_office("run-duties")
position = cooperative.read_json("office statement M1")["closing"]
report_result({"credit_wh": 120_000, "debt_minor": 0}, {key: position[key] for key in ["credit_wh", "debt_minor"]})
