import type { Signal } from "@preact/signals";
import type { VNode } from "preact";
import { formatValue } from "../format";

const PRESETS_KWH = [10, 20, 40, 60];
const MAX_AMOUNT_KWH = 400;

export function parseAmountWh(kwh: string): number {
  return Math.round(Number(kwh) * 1000);
}

/** An amount of energy. `kwh` holds the text of the field, which the surrounding form validates. */
export function AmountField({ label, kwh }: { label: string; kwh: Signal<string> }): VNode {
  return (
    <div class="card padded">
      <label for="amount">{label}</label>
      <div class="amount">
        <input
          id="amount"
          type="number"
          inputMode="decimal"
          required
          min={0.001}
          max={MAX_AMOUNT_KWH}
          step="any"
          value={kwh}
          aria-describedby="amount-unit"
          onInput={(event) => (kwh.value = event.currentTarget.value)}
        />
        <span id="amount-unit">kWh</span>
        <output for="amount">{formatValue(parseAmountWh(kwh.value))}</output>
      </div>
      <div class="segments">
        {PRESETS_KWH.map(String).map((preset) => (
          <button
            key={preset}
            type="button"
            aria-label={`${preset} kWh`}
            aria-pressed={kwh.value === preset}
            onClick={() => (kwh.value = preset)}
          >
            {preset}
          </button>
        ))}
      </div>
    </div>
  );
}
