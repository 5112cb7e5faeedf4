use cowbridge_stations::Config;

use crate::harness::CONFIG;

#[test]
fn errors_name_the_field_and_value() {
    let second_connector = |fields| format!("36000 }}, {{ {fields}, maximum_power_w = 7000 }}");
    for (old, new, expected) in [
        ("36000", "22", "connector 7: maximum_power_w=22 is outside"),
        ("36000", "36000, phase_count = 4", "connector 7: phase_count=4 is outside"),
        ("ocpp_id = 1", "ocpp_id = 0", "connector 7: ocpp_id=0 is outside"),
        ("36000 }", &second_connector("number = 7, ocpp_id = 2"), "connector number=7 occurs more than once"),
        ("36000 }", &second_connector("number = 8, ocpp_id = 1"), "station north: ocpp_id=1 occurs more than once"),
        ("0123456789abcdef", "short", "has 5 characters"),
        ("0123456789abcdef", &"p".repeat(41), "has 41 characters, expected 16 to 40"),
        ("north", "north:1", "id=\"north:1\""),
        ("listen", "sample_interval_s = 0\nlisten", "sample_interval_s=0"),
        ("listen", "maximum_pause_s = 5\nlisten", "maximum_pause_s=5 is outside"),
        ("listen", "sample_interval = 5\nlisten", "unknown field `sample_interval`"),
    ] {
        let message = match toml::from_str::<Config>(&CONFIG.replace(old, new)) {
            Ok(config) => config.validate().unwrap_err().to_string(),
            Err(error) => error.to_string(),
        };
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn debug_output_omits_passwords() {
    assert!(!format!("{:?}", toml::from_str::<Config>(CONFIG).unwrap()).contains("0123456789abcdef"));
}
