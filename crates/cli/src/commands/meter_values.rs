//! The export of signed meter values, from a phone or a charger.

use std::collections::HashSet;
use std::io::Write;
use std::path::Path;

use anyhow::ensure;
use cowbridge_phone::format_transparency_xml;
use cowbridge_runtime::write_output_file;
use cowbridge_sync::MeterValue;
use serde_json::json;

pub fn export_meter_values(values: Vec<MeterValue>, path: &Path, is_json: bool) -> anyhow::Result<()> {
    ensure!(
        !values.is_empty(),
        "there are no signed meter values; they need a station that signs its readings, and a phone gets them at a \
         visit after the session has ended"
    );
    let session_count = values.iter().map(|value| value.payment).collect::<HashSet<_>>().len();
    let xml = format_transparency_xml(values);
    write_output_file(path, |output: &mut dyn Write| output.write_all(xml.as_bytes()))?;
    match is_json {
        true => println!("{:#}", json!({ "session_count": session_count })),
        false => println!("Wrote the signed meter values of {session_count} sessions to {}", path.display()),
    }
    Ok(())
}
