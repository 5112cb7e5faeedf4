#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| cowbridge_fuzz::fuzz_audit_file(bytes).unwrap_or_default());
