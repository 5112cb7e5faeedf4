//! The service list as CSV for a spreadsheet, and as GPX for a navigation device.

use std::collections::HashMap;
use std::io;

use cowbridge_tables::{OrEmpty, TableWriter};
use jiff::Timestamp;
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesText, Event};

use crate::service_list::ServiceItem;

fn format_timestamp(time: i64) -> String {
    Timestamp::from_second(time).map_or_else(|_| String::new(), |timestamp| timestamp.to_string())
}

pub fn encode_csv(items: &[ServiceItem]) -> io::Result<Vec<u8>> {
    #[rustfmt::skip]
    const COLUMNS: [&str; 15] = [
        "kind", "charger_id", "connector", "problem", "cause", "vendor_code", "since", "last_update", "remedy", "valley",
        "address", "city", "host", "latitude", "longitude",
    ];
    let mut writer = TableWriter::new(Vec::new(), &COLUMNS)?;
    for ServiceItem { site, problem, update_time } in items {
        writer.write_row(&[
            &problem.kind.get_label(),
            &site.charger,
            &OrEmpty(problem.connector),
            &problem.description,
            &OrEmpty(problem.cause.map(|cause| format!("{cause:?}"))),
            &OrEmpty(problem.vendor_code.as_ref()),
            &format_timestamp(problem.start_time),
            &OrEmpty(update_time.map(format_timestamp)),
            &problem.remedy,
            &site.valley,
            &OrEmpty(site.address.as_ref()),
            &OrEmpty(site.city.as_ref()),
            &OrEmpty(site.host.as_ref()),
            &OrEmpty(site.latitude),
            &OrEmpty(site.longitude),
        ])?;
    }
    writer.finish()
}

/// Groups `items` by charger, in the order of each charger's worst item.
fn group_by_charger(items: &[ServiceItem]) -> Vec<Vec<&ServiceItem>> {
    let (mut indexes, mut groups) = (HashMap::new(), Vec::<Vec<_>>::new());
    for item in items {
        let index = *indexes.entry(&item.site.charger).or_insert(groups.len());
        groups.resize_with(groups.len().max(index + 1), Vec::new);
        groups[index].push(item);
    }
    groups
}

/// Counts the chargers that [`encode_gpx`] omits.
pub fn count_chargers_without_position(items: &[ServiceItem]) -> usize {
    group_by_charger(items).iter().filter(|group| group[0].site.get_position().is_none()).count()
}

fn describe_item(ServiceItem { problem, .. }: &ServiceItem) -> String {
    let connector = problem.connector.map_or_else(String::new, |number| format!("Connector {number}: "));
    format!("{connector}{}, since {}. {}.", problem.description, format_timestamp(problem.start_time), problem.remedy)
}

/// Writes GPX 1.1, with one waypoint for each charger that has a position.
pub fn encode_gpx(items: &[ServiceItem]) -> io::Result<Vec<u8>> {
    let mut writer = Writer::new_with_indent(Vec::new(), ' ', 2);
    writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
    let attributes = [("xmlns", "http://www.topografix.com/GPX/1/1"), ("version", "1.1"), ("creator", "cowbridge")];
    writer.create_element("gpx").with_attributes(attributes).write_inner_content(|writer| {
        group_by_charger(items).iter().try_for_each(|group| write_waypoint(writer, group))
    })?;
    Ok(writer.into_inner())
}

fn write_waypoint(writer: &mut Writer<Vec<u8>>, items: &[&ServiceItem]) -> io::Result<()> {
    let ServiceItem { site, problem, .. } = items[0];
    let Some((latitude, longitude)) = site.get_position() else { return Ok(()) };
    let description = Vec::from_iter(items.iter().map(|item| describe_item(item))).join(" ");
    // In the order of the schema.
    let children = [
        ("name", &*site.charger),
        ("cmt", &site.format_location()),
        ("desc", &description),
        ("type", problem.kind.get_label()),
    ];
    let attributes = [("lat", &*latitude.to_string()), ("lon", &*longitude.to_string())];
    let element = writer.create_element("wpt").with_attributes(attributes);
    element.write_inner_content(|writer| {
        for (name, text) in children {
            // XML 1.0 has no escape for most control characters.
            let text = text.replace(char::is_control, " ");
            writer.create_element(name).write_text_content(BytesText::new(&text))?;
        }
        Ok(())
    })?;
    Ok(())
}
