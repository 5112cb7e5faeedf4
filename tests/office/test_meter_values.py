"""Signed meter values, from a station through a real charger to the payer's export."""

import base64
import json
import subprocess
from pathlib import Path
from xml.etree import ElementTree

import pytest
from cooperative import STATION_PASSWORD, Cooperative
from station import Payload, Station, Transaction, Version

pytest_plugins = ["office_fixtures"]


def run_openssl(*arguments: str | Path, data: bytes = b"") -> bytes:
    return subprocess.run(["openssl", *map(str, arguments)], input=data, capture_output=True, check=True).stdout


def sign_reading(key_path: Path, reason: str, register_wh: int) -> Payload:
    reading = {"TM": "2027-01-10T10:00:00,000+0100 S", "TX": reason, "RV": register_wh, "RU": "Wh", "ST": "G"}
    payload = json.dumps({"FV": "1.0", "GI": "Zähler <1> & Co", "RD": [reading]}, ensure_ascii=False)
    signature = run_openssl("dgst", "-sha256", "-sign", key_path, data=payload.encode())
    ocmf = f"OCMF|{payload}|{json.dumps({'SD': signature.hex()})}"
    public_key = run_openssl("pkey", "-in", key_path, "-pubout", "-outform", "DER")
    encoded = {"signedMeterData": ocmf.encode(), "publicKey": public_key}
    fields = {name: base64.b64encode(value).decode() for name, value in encoded.items()}
    return fields | {"signingMethod": "", "encodingMethod": "OCMF"}


def list_verified_readings(path: Path) -> list[tuple[int, str, int]]:
    """Checks each signature of the export at `path` with the key beside it."""
    readings = []
    for value in ElementTree.parse(path).getroot():
        _, payload, signature = value.findtext("signedData", "").split("|")
        key_path, signature_path = path.with_suffix(".der"), path.with_suffix(".sig")
        key_path.write_bytes(bytes.fromhex(value.findtext("publicKey", "")))
        signature_path.write_bytes(bytes.fromhex(json.loads(signature)["SD"]))
        run_openssl("dgst", "-sha256", "-verify", key_path, "-signature", signature_path, data=payload.encode())
        register_wh = json.loads(payload)["RD"][0]["RV"]
        readings.append((int(value.attrib["transactionId"]), value.attrib["context"], register_wh))
    return readings


def connect_station(cooperative: Cooperative, version: Version) -> Station:
    address = cooperative.wait_for_event("C0", "listening for stations")["address"]
    station = Station(f"ws://{address}/ocpp/north", version, STATION_PASSWORD)
    station.connect()
    return station


def send_signed_value(
    station: Station, transaction: Transaction, is_end: bool, register_wh: int, signed: Payload
) -> None:
    if station.version == "2.0.1":
        sample: Payload = {"value": register_wh, "signedMeterValue": signed}
    else:
        sample = {"value": json.dumps(signed), "format": "SignedData"}
    meter_values = [{"timestamp": station.get_timestamp(), "sampledValue": [sample]}]
    if station.version == "2.0.1":
        station.send_event(transaction, "Ended" if is_end else "Updated", register_wh, {"meterValue": meter_values})
    elif is_end:
        payload = {"transactionId": transaction.id, "meterStop": register_wh, "transactionData": meter_values}
        station.send_call("StopTransaction", payload | {"timestamp": station.get_timestamp()})
    else:
        payload = {"connectorId": 1, "transactionId": transaction.id, "meterValue": meter_values}
        station.send_call("MeterValues", payload)


@pytest.mark.parametrize("version", ["1.6", "2.0.1"])
def test_payer_exports_the_signed_readings_across_a_crash(cooperative: Cooperative, version: Version) -> None:
    directory, key_path = cooperative.directory, cooperative.directory / "meter.pem"
    run_openssl("ecparam", "-genkey", "-name", "prime256v1", "-out", key_path)
    cooperative.start_all(has_station=True)
    cooperative.fund_phone()
    station = connect_station(cooperative, version)
    station.send_boot()
    sequence = cooperative.plug_in("phone", "C0", "--kwh=20", "--connector=1")["receipt"]["sequence"]
    transaction = station.send_start(station.wait_for_remote_start(start_wh=1_000))
    send_signed_value(station, transaction, False, 1_000, sign_reading(key_path, "B", 1_000))
    export = ("phone", "-d", "phone", "receipts", "--meter-values=phone.xml")
    cooperative.plug_in("phone", "C0")
    assert "no signed meter values" in cooperative.run_command(*export, is_failure_expected=True)

    cooperative.stop_process("C0")
    cooperative.start_process("C0", "charger", "--config", "C0/charger.toml", "run")
    cooperative.addresses["C0"] = cooperative.wait_for_event("C0", "listening for phones")["address"]
    station = connect_station(cooperative, version)
    signed_end = sign_reading(key_path, "E", 1_050)
    for _ in range(2):
        send_signed_value(station, transaction, True, 1_050, signed_end)
    cooperative.wait_for_event("C0", "session closed")
    station.close()
    cooperative.plug_in("phone", "C0")

    expected = [(sequence, "Transaction.Begin", 1_000), (sequence, "Transaction.End", 1_050)]
    cooperative.run_command(*export)
    assert list_verified_readings(directory / "phone.xml") == expected
    cooperative.run_command("charger", "--config", "C0/charger.toml", "export", "--meter-values=charger.xml")
    assert (directory / "charger.xml").read_text() == (directory / "phone.xml").read_text()
