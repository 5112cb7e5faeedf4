//! `cowbridge charger labels`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use cowbridge_charger_service::{ChargerConfig, Meter};
use cowbridge_console::render_translations;
use cowbridge_messages::{Catalog, MessageFiles, Translator};
use cowbridge_office_service::app_config::parse_app_url;
use cowbridge_protocol::{ChargerId, Directory, NamedTariff};
use cowbridge_runtime::{get_unix_time, write_output_file};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use qrcode::render::svg;
use qrcode::{EcLevel, QrCode};

/// The network in `packaging/access-point/hostapd.conf`.
const WIFI_NAME: &str = "Cowbridge";
const MULTILINGUAL_STYLE: &str =
    "body { font-size: 8pt; } b, .prices b { font-size: 9.5pt; } footer, .prices { font-size: 7pt; }";

#[derive(clap::Args)]
pub struct Arguments {
    /// The url in the office's app.toml
    #[arg(long, value_name = "URL", value_parser = parse_app_url)]
    app_url: String,
    /// The page to print, with one A6 label per connector
    #[arg(long, value_name = "FILE", default_value = "labels.html")]
    output: PathBuf,
    #[command(flatten)]
    languages: LabelLanguages,
}

#[derive(clap::Args)]
pub struct LabelLanguages {
    /// The languages of each label, such as de-CH,fr-CH. By default English
    #[arg(long, value_name = "TAGS", value_delimiter = ',')]
    language: Vec<String>,
    /// A copy of the office's directory `languages`, for the cooperative's own messages
    #[arg(long, value_name = "DIRECTORY")]
    language_directory: Option<PathBuf>,
}

impl LabelLanguages {
    /// Returns at least one translator.
    pub fn build_translators(&self) -> anyhow::Result<Vec<Translator>> {
        let catalog = match &self.language_directory {
            Some(path) if !path.is_dir() => anyhow::bail!("--language-directory={} is not a directory", path.display()),
            Some(path) => Catalog::read(path)?,
            None => Catalog::new(Path::new(""), &MessageFiles::new())?,
        };
        if self.language.is_empty() {
            Ok(vec![catalog.build_translator("en")])
        } else {
            catalog.build_translators(&self.language)
        }
    }
}

fn format_price(translator: &Translator, tariff: &NamedTariff, amount_minor: u64) -> String {
    let text = tariff.format_amount(amount_minor);
    let (amount, currency) = text.split_once(' ').expect("a space precedes the currency");
    let variables = [("amount", &*translator.format_ungrouped(amount)), ("currency", currency)];
    translator.format_message("format-money", &variables).replace('\u{a0}', " ")
}

/// The error correction tolerates a quarter of the code being scratched or dirty.
fn render_qr_code(text: &str) -> anyhow::Result<Markup> {
    let document = QrCode::with_error_correction_level(text, EcLevel::Q)?.render::<svg::Color>().build();
    Ok(PreEscaped(document[document.find("<svg").expect("the renderer writes SVG")..].into()))
}

/// Shows the connector's prices, and each scheduled change. A cooperative without tariffs has its price in no record.
fn render_prices(
    translator: &Translator,
    directory: &Directory,
    charger: ChargerId,
    connector: u16,
    time: i64,
) -> Markup {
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
        let version = tariff.and_then(|tariff| Some((tariff, tariff.find_version(time)?)));
        let (price, windows) = match version {
            Some((tariff, version)) => {
                let windows = version.windows.iter().map(|window| {
                    let price = format_price(translator, tariff, window.prices.price_minor_per_kwh.into());
                    format!(", {} {price}", window.format_times())
                });
                (
                    format_price(translator, tariff, version.standard_prices.price_minor_per_kwh.into()),
                    windows.collect(),
                )
            }
            None => (format_price(translator, newest, newest.find_base_price(time)?.into()), String::new()),
        };
        Some(translator.format_message("label-price", &[("price", &price)]) + &windows)
    };
    let mut lines = Vec::from_iter(times.range(time..).filter_map(|&time| Some((time, format_prices(time)?))));
    lines.dedup_by(|later, earlier| later.1 == earlier.1);
    html! {
        div.prices {
            @for (start_time, prices) in lines {
                @if start_time == time { b { (prices) } } @else { p {
                    (translator.format_message("label-later-prices", &[("time", &translator.format_zoned_time(start_time)), ("prices", &prices)]))
                } }
            }
            p { (translator.format_message("label-price-date", &[("time", &translator.format_zoned_time(time))])) }
        }
    }
}

fn render_label(
    translators: &[Translator],
    app_url: &str,
    charger: &str,
    connector: u16,
    prices: Markup,
) -> anyhow::Result<Markup> {
    let query = serde_urlencoded::to_string([("charger", charger), ("connector", &connector.to_string())])?;
    let render_connector = |translator: &Translator| html! { (translator.get_text("label-connector")) " " };
    let render_wifi_step = |translator: &Translator| {
        html! {
            b { (translator.format_message("label-wifi-title", &[("network", WIFI_NAME)])) } (translator.get_text("label-wifi-text"))
        }
    };
    let render_pay_step = |translator: &Translator| html! { b { (translator.get_text("label-pay-title")) } (translator.get_text("label-pay-text")) };
    let render_help = |translator: &Translator| {
        html! {
            p { strong { (translator.get_text("label-help-title")) } " " (translator.get_text("label-help-text")) }
            p { (translator.format_message("label-setup", &[("url", app_url)])) }
        }
    };
    // A paragraph cannot hold the blocks of `render_translations`.
    let connector_titles = html! {
        @for (index, translator) in translators.iter().enumerate() { @if index > 0 { br; } (render_connector(translator)) }
    };
    Ok(html! {
        section {
            header { h1 { (charger) } p { (connector_titles) strong { (connector) } } }
            (prices)
            figure.wifi {
                (render_qr_code(&format!("WIFI:T:nopass;S:{WIFI_NAME};;"))?)
                figcaption { (render_translations(translators, render_wifi_step)) }
            }
            figure.pay {
                (render_qr_code(&format!("{app_url}/#/charge?{query}"))?)
                figcaption { (render_translations(translators, render_pay_step)) }
            }
            footer { (render_translations(translators, render_help)) }
        }
    })
}

pub fn run_command(
    config: &ChargerConfig,
    Arguments { app_url, output, languages }: Arguments,
) -> anyhow::Result<ExitCode> {
    let label_count = write_labels(config, &config.read_name()?, &app_url, &output, &languages.build_translators()?)?;
    println!("Wrote {label_count} labels to {}", output.display());
    Ok(ExitCode::SUCCESS)
}

/// Returns the number of labels.
pub fn write_labels(
    config: &ChargerConfig,
    name: &str,
    app_url: &str,
    output: &Path,
    translators: &[Translator],
) -> anyhow::Result<usize> {
    let connectors = match &config.meter {
        Meter::Ocpp(ocpp) => {
            ocpp.stations.iter().flat_map(|station| &station.connectors).map(|connector| connector.number).collect()
        }
        Meter::Full { .. } => vec![0],
    };
    let (charger, time) = (config.inspect_charger()?, get_unix_time());
    let directory = charger.get_node().get_replica().get_directory();
    let render_prices = |connector| {
        render_translations(translators, |it| render_prices(it, directory, charger.get_id(), connector, time))
    };
    let title = translators[0].format_message("label-page-title", &[("charger", name)]);
    let style = [include_str!("labels.css"), if translators.len() > 1 { MULTILINGUAL_STYLE } else { "" }].concat();
    let page = html! {
        (DOCTYPE)
        html lang=(translators[0].get_tag()) {
            head { meta charset="utf-8"; title { (title) } style { (PreEscaped(style)) } }
            body { @for &connector in &connectors { (render_label(translators, app_url, name, connector, render_prices(connector))?) } }
        }
    };
    write_output_file(output, |file| file.write_all(page.0.as_bytes()))?;
    Ok(connectors.len())
}
