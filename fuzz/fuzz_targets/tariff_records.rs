#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| cowbridge_harness::fuzzing::fuzz_tariff_records(bytes));
