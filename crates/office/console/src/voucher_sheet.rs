//! A batch's codes as a file: a self-contained page to print, or CSV for a print shop.

use cowbridge_messages::Translator;
use cowbridge_office_service::vouchers::{PrintedVoucher, VoucherSheet};
use cowbridge_tables::TableWriter;
use cowbridge_treasury::format_decimal;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use qrcode::render::svg;
use qrcode::{EcLevel, QrCode};

use crate::translation::{format_money, format_short_kwh, render_translations};

/// A link with a full page needs about 70 modules, which are 0.6 mm each at this size.
const STYLE: &str = "@page { margin: 10mm; } body { margin: 0; font: 10pt sans-serif; }
    article { display: flex; gap: 5mm; align-items: center; padding: 2mm; border: 1px dashed; break-inside: avoid; }
    svg { width: 48mm; height: 48mm; flex: none; } h1 { margin: 0; font-size: 14pt; } p { margin: 1.5mm 0; }
    .code { font: bold 15pt monospace; }";

fn render_voucher(
    sheet: &VoucherSheet,
    voucher: &PrintedVoucher,
    translators: &[Translator],
) -> anyhow::Result<Markup> {
    let image = QrCode::with_error_correction_level(&voucher.url, EcLevel::L)?.render::<svg::Color>().build();
    let render_value = |translator: &Translator| {
        let value = format_money(translator, voucher.value_minor, Some(&sheet.currency));
        let energy = format_short_kwh(translator, voucher.amount_wh);
        let (before, after) = translator.split_message("sheet-credit", &[("energy", &energy)], "charger");
        html! {
            h1 { (translator.format_message("sheet-value", &[("value", &value)])) }
            p { (before) b { (voucher.charger) } (after) }
        }
    };
    let render_steps = |translator: &Translator| html! { p { (translator.format_message("sheet-steps", &[("url", &sheet.app_url)])) } };
    let (before, after) =
        translators[0].split_message("sheet-serial", &[("cooperative", &sheet.cooperative_name)], "serial");
    Ok(html! {
        article {
            (PreEscaped(image))
            div {
                (render_translations(translators, render_value))
                p.code { (voucher.code) }
                (render_translations(translators, render_steps))
                p { (before) span.serial { (voucher.serial) } (after) }
            }
        }
    })
}

/// `translators` must not be empty.
pub fn render_voucher_sheet(sheet: &VoucherSheet, translators: &[Translator]) -> anyhow::Result<Vec<u8>> {
    let title = translators[0].format_message("sheet-title", &[("batch", &sheet.batch)]);
    let page = html! {
        (DOCTYPE)
        html lang=(translators[0].get_tag()) {
            head { meta charset="utf-8"; title { (title) } style { (PreEscaped(STYLE)) } }
            body { @for voucher in &sheet.vouchers { (render_voucher(sheet, voucher, translators)?) } }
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
