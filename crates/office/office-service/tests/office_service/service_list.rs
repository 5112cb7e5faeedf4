//! The order of the service list, and the alarm for a lasting fault.

use cowbridge_office::AlarmKind;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::health::GetHealth;
use cowbridge_office_service::service_export::encode_gpx;
use cowbridge_office_service::service_list::{ListServiceItems, ServiceKind};
use cowbridge_protocol::{ChargerId, Fault, FaultCause, ObservedFault, VendorCode};
use cowbridge_treasury::DAY_S;

use crate::cooperative::{CHARGER_COUNT, Cooperative};

fn create_fault(cause: FaultCause, is_out_of_service: bool, duration_s: u64) -> ObservedFault {
    ObservedFault {
        fault: Fault { connector: 2, cause, is_out_of_service, vendor_code: VendorCode::default() },
        duration_s,
    }
}

fn list_kinds(cooperative: &Cooperative) -> Vec<(ServiceKind, String)> {
    cooperative.call(ListServiceItems::default()).into_iter().map(|it| (it.problem.kind, it.site.charger)).collect()
}

fn list_alarm_subjects(cooperative: &Cooperative) -> Vec<String> {
    let alarms = cooperative.call(GetHealth).alarms.into_iter();
    alarms.filter(|alarm| alarm.kind == AlarmKind::ChargerFault).map(|alarm| alarm.subject).collect()
}

#[test]
fn worst_and_oldest_come_first_and_only_lasting_faults_raise_alarms() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "20.00");
    cooperative.spread_updates();
    cooperative.advance_time(2 * DAY_S);
    cooperative.chargers[0].set_faults(vec![create_fault(FaultCause::WeakSignal, false, 100_000)]);
    cooperative.chargers[0].set_free_disk_bytes(100 << 20);
    cooperative.chargers[1].set_faults(vec![create_fault(FaultCause::Offline, true, 7_200)]);
    cooperative.chargers[2].set_faults(vec![create_fault(FaultCause::Offline, true, 100_000)]);
    cooperative.chargers[3].set_faults(vec![create_fault(FaultCause::GroundFailure, true, 7_200)]);
    cooperative.chargers[4].set_station_fault_count(3);
    cooperative.spread_updates();
    let expected = [
        (ServiceKind::Hazard, "C3"),
        (ServiceKind::ConnectorDown, "C2"),
        (ServiceKind::ConnectorDown, "C1"),
        (ServiceKind::DiskLow, "C0"),
        (ServiceKind::StationFaults, "C4"),
        (ServiceKind::Warning, "C0"),
    ];
    cooperative.restart_office();
    assert_eq!(list_kinds(&cooperative), expected.map(|(kind, name)| (kind, name.to_owned())));
    assert_eq!(list_alarm_subjects(&cooperative), ["C2", "C3"]);
    let gpx = String::from_utf8(encode_gpx(&cooperative.call(ListServiceItems::default())).unwrap()).unwrap();
    assert_eq!(gpx.matches("<wpt ").count(), 5);
    cooperative.advance_time(DAY_S);
    assert_eq!(list_alarm_subjects(&cooperative), ["C1", "C2", "C3"]);
}

#[test]
fn installed_charger_is_silent_after_a_week() {
    let mut cooperative = Cooperative::with_extra_roster_rows(1, CHARGER_COUNT, "X,V,,\n");
    cooperative.buy_credit(0, ChargerId(0), "A", "20.00");
    cooperative.advance_time(6 * DAY_S);
    assert_eq!(list_kinds(&cooperative), []);
    cooperative.charge_car(0, 0, 1_000);
    cooperative.spread_updates_among(0..1);
    cooperative.advance_time(2 * DAY_S);
    cooperative.call(RunDuties);
    let expected = Vec::from_iter((1..CHARGER_COUNT).map(|index| (ServiceKind::Silent, format!("C{index}"))));
    assert_eq!(list_kinds(&cooperative), expected);
}
