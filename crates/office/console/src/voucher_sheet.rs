//! A batch's codes as a file: a self-contained page to print, or CSV for a print shop.

use cowbridge_office_service::vouchers::{PrintedVoucher, VoucherSheet};
use cowbridge_tables::TableWriter;
use cowbridge_treasury::format_decimal;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use qrcode::render::svg;
use qrcode::{EcLevel, QrCode};

use crate::format::{format_kwh, format_money};

/// A link with a full page needs about 70 modules, which are 0.6 mm each at this size.
const STYLE: &str = "@page { margin: 10mm; } body { margin: 0; font: 10pt sans-serif; }
    article { display: flex; gap: 5mm; align-items: center; padding: 2mm; border: 1px dashed; break-inside: avoid; }
    svg { width: 48mm; height: 48mm; flex: none; } h1 { margin: 0; font-size: 14pt; } p { margin: 1.5mm 0; }
    .code { font: bold 15pt monospace; }";

fn render_voucher(sheet: &VoucherSheet, voucher: &PrintedVoucher) -> anyhow::Result<Markup> {
    let image = QrCode::with_error_correction_level(&voucher.url, EcLevel::L)?.render::<svg::Color>().build();
    Ok(html! {
        article {
            (PreEscaped(image))
            div {
                h1 { "Charging voucher, " (format_money(voucher.value_minor, Some(&sheet.currency))) }
                p { (format_kwh(voucher.amount_wh)) " of credit at the charger " b { (voucher.charger) } }
                p.code { (voucher.code) }
                p {
                    "Open " (sheet.app_url) " once with internet. Scan or type this code, and connect at the charger. "
                    "The rest stays on your phone, and does not expire. Keep the code covered: it works once, for whoever has it."
                }
                p { (sheet.cooperative_name) " No. " span.serial { (voucher.serial) } }
            }
        }
    })
}

pub fn render_voucher_sheet(sheet: &VoucherSheet) -> anyhow::Result<Vec<u8>> {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head { meta charset="utf-8"; title { "Vouchers " (sheet.batch) } style { (PreEscaped(STYLE)) } }
            body { @for voucher in &sheet.vouchers { (render_voucher(sheet, voucher)?) } }
        }
    };
    Ok(page.into_string().into_bytes())
}

pub fn format_voucher_csv(sheet: &VoucherSheet) -> anyhow::Result<Vec<u8>> {
    let mut writer = TableWriter::new(Vec::new(), &["serial", "charger", "value", "currency", "kwh", "code", "url"])?;
    for PrintedVoucher { serial, charger, amount_wh, value_minor, code, url } in &sheet.vouchers {
        let (value, kwh) = (format_decimal(*value_minor, sheet.currency.decimal_places), format_decimal(*amount_wh, 3));
        writer.write_row(&[serial, charger, &value, &sheet.currency.code, &kwh, code, url])?;
    }
    Ok(writer.finish()?)
}
