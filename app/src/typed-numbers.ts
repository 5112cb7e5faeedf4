/** Numbers as people type them. A number input would drop what it does not expect, and read "12,5" as 125. */

/** The zeros of the Arabic, Persian, Devanagari and Bengali keypads. */
const ZERO_CODE_POINTS = [0x660, 0x6f0, 0x966, 0x9e6];
export const MAX_AMOUNT_WH = 400_000;
const MAX_CONNECTOR = 65_535;

function normalizeDigits(text: string): string {
  const convertDigit = (digit: string): string => {
    const values = ZERO_CODE_POINTS.map((zero) => digit.codePointAt(0)! - zero);
    return String(values.find((value) => value >= 0 && value <= 9) ?? digit);
  };
  return text
    .normalize("NFKC")
    .replace(/\p{Nd}/gu, convertDigit)
    .trim();
}

/** No valid amount reaches 1,000 kWh, so every separator is a decimal one. */
export function parseAmountWh(kwh: string): number | undefined {
  const match = /^(\d*)(?:[.,\u066b](\d*))?\s*(?:kwh)?$/i.exec(normalizeDigits(kwh));
  const amountWh = match ? Math.round(Number(`0${match[1]}.${match[2] ?? ""}`) * 1000) : 0;
  return amountWh > 0 && amountWh <= MAX_AMOUNT_WH ? amountWh : undefined;
}

/** Takes no grouping of thousands, which could be read as decimals. */
export function parseAmountMinor(text: string, decimalPlaces: number): number | undefined {
  const [, units, decimals = ""] = /^(\d{1,7})(?:[.,\u066b](\d*))?$/.exec(normalizeDigits(text)) ?? [];
  return units && decimals.length <= decimalPlaces ? Number(units + decimals.padEnd(decimalPlaces, "0")) : undefined;
}

export function parseConnector(text: string): number | undefined {
  const digits = normalizeDigits(text);
  return /^\d+$/.test(digits) && Number(digits) <= MAX_CONNECTOR ? Number(digits) : undefined;
}
