#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| cowbridge_fuzz::fuzz_station_messages(bytes).unwrap_or_default());
