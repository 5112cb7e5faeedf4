//! `cowbridge charger labels`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use cowbridge_charger_service::{ChargerConfig, Meter};
use cowbridge_office_service::app_config::parse_app_url;
use cowbridge_protocol::{ChargerId, Directory};
use cowbridge_runtime::{get_unix_time, write_output_file};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use qrcode::render::svg;
use qrcode::{EcLevel, QrCode};

use crate::units::format_time;

/// The network in `packaging/access-point/hostapd.conf`.
const WIFI_NAME: &str = "Cowbridge";

#[derive(clap::Args)]
pub struct Arguments {
    /// The url in the office's app.toml
    #[arg(long, value_name = "URL", value_parser = parse_app_url)]
    app_url: String,
    /// The page to print, with one A6 label per connector
    #[arg(long, value_name = "FILE", default_value = "labels.html")]
    output: PathBuf,
}

/// The error correction tolerates a quarter of the code being scratched or dirty.
fn render_qr_code(text: &str) -> anyhow::Result<Markup> {
    let document = QrCode::with_error_correction_level(text, EcLevel::Q)?.render::<svg::Color>().build();
    Ok(PreEscaped(document[document.find("<svg").expect("the renderer writes SVG")..].into()))
}

/// Shows the connector's prices, and each scheduled change. A cooperative without tariffs has its price in no record.
fn render_prices(directory: &Directory, charger: ChargerId, connector: u16, time: i64) -> Markup {
    let (tariffs, Some(newest)) =
        (directory.get_charger_tariffs(charger), directory.get_tariffs().find_newest_tariff())
    else {
        return html! {};
    };
    let versions = directory.get_tariffs().list_tariffs().flat_map(|(_, tariff)| &tariff.versions);
    let mut times = tariffs.list_change_times(time);
    times.extend(versions.map(|it| it.start_time).chain(newest.base_prices.iter().map(|it| it.0)).chain([time]));
    let format_prices = |time| {
        let tariff = tariffs.find_tariff(connector, time).map(|(_, tariff)| tariff);
        let prices = tariff.and_then(|tariff| Some(tariff.format_prices(tariff.find_version(time)?)));
        prices.or_else(|| Some(format!("{} per kWh", newest.format_amount(newest.find_base_price(time)?.into()))))
    };
    let mut lines = Vec::from_iter(times.range(time..).filter_map(|&time| Some((time, format_prices(time)?))));
    lines.dedup_by(|later, earlier| later.1 == earlier.1);
    html! {
        div.prices {
            @for (start_time, prices) in lines {
                @if start_time == time { b { (prices) } } @else { p { "From " (format_time(start_time)) ": " (prices) } }
            }
            p { "As of " (format_time(time)) ". The app shows the price before you pay." }
        }
    }
}

fn render_label(app_url: &str, charger: &str, connector: u16, prices: Markup) -> anyhow::Result<Markup> {
    let query = serde_urlencoded::to_string([("charger", charger), ("connector", &connector.to_string())])?;
    Ok(html! {
        section {
            header { h1 { (charger) } p { "Connector " strong { (connector) } } }
            (prices)
            figure.wifi {
                (render_qr_code(&format!("WIFI:T:nopass;S:{WIFI_NAME};;"))?)
                figcaption { b { "1. Join the Wi-Fi " (WIFI_NAME) } "It has no internet. Stay connected anyway." }
            }
            figure.pay {
                (render_qr_code(&format!("{app_url}/#/charge?{query}"))?)
                figcaption { b { "2. Pay" } "Plug in, open the app, and tap Charge." }
            }
            footer {
                p { strong { "No connection?" } " Turn off mobile data and any VPN. Allow the camera and the local network." }
                p { "Set up the app first, where you have internet: " (app_url) }
            }
        }
    })
}

pub fn run_command(config: &ChargerConfig, Arguments { app_url, output }: Arguments) -> anyhow::Result<ExitCode> {
    let label_count = write_labels(config, &config.read_name()?, &app_url, &output)?;
    println!("Wrote {label_count} labels to {}", output.display());
    Ok(ExitCode::SUCCESS)
}

/// Returns the number of labels.
pub fn write_labels(config: &ChargerConfig, name: &str, app_url: &str, output: &Path) -> anyhow::Result<usize> {
    let connectors = match &config.meter {
        Meter::Ocpp(ocpp) => {
            ocpp.stations.iter().flat_map(|station| &station.connectors).map(|connector| connector.number).collect()
        }
        Meter::Full { .. } => vec![0],
    };
    let (charger, time) = (config.inspect_charger()?, get_unix_time());
    let directory = charger.get_node().get_replica().get_directory();
    let render_prices = |connector| render_prices(directory, charger.get_id(), connector, time);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head { meta charset="utf-8"; title { "Labels for " (name) } style { (PreEscaped(include_str!("labels.css"))) } }
            body { @for &connector in &connectors { (render_label(app_url, name, connector, render_prices(connector))?) } }
        }
    };
    write_output_file(output, |file| file.write_all(page.0.as_bytes()))?;
    Ok(connectors.len())
}
