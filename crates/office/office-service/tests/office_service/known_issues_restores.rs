//! Open bugs of restores. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use std::fs;

use cowbridge_office_service::backup::SetMirror;

use crate::cooperative::Cooperative;

#[test]
#[should_panic(expected = "the restored books have the payment")]
fn payment_after_the_stop_of_an_unreachable_mirror_survives_a_restore() {
    let [control, payment_count] = [false, true].map(|is_mirror_stopped| {
        let mut cooperative = Cooperative::new(1);
        cooperative.back_up_office();
        cooperative.start_mirror();
        if is_mirror_stopped {
            let [mounted_path, unmounted_path] = ["mirror", "unmounted"].map(|name| cooperative.get_path(name));
            fs::rename(&mounted_path, &unmounted_path).unwrap();
            cooperative.call(SetMirror(None));
            fs::rename(&unmounted_path, &mounted_path).unwrap();
        }
        cooperative.import_payments("A,M0,4.00");
        cooperative.restore_office("office", &["backup", "mirror"]);
        cooperative.get_statement(0, None).payments.len()
    });
    assert_eq!(control, 1, "control");
    assert_eq!(payment_count, 1, "the restored books have the payment");
}
