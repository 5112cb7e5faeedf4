import type { Signal } from "@preact/signals";
import type { VNode } from "preact";
import { formatNextCost, formatEnergy } from "../format";
import { translate } from "../languages";
import { BASE_RATE, computeAuthorizationWh } from "../rates";
import { MAX_AMOUNT_WH, parseAmountWh } from "../typed-numbers";
import type { TariffRate } from "../types";
import { Notice } from "./layout";

const PRESETS_KWH = [10, 20, 40, 60];

/** An amount of energy. `kwh` holds the text of the field; read it with `parseAmountWh`. */
export function AmountField(props: { label: string; kwh: Signal<string>; rate?: TariffRate }): VNode {
  const { label, kwh, rate = BASE_RATE } = props;
  const amountWh = parseAmountWh(kwh.value);
  // "0," is the start of a valid amount.
  const isInvalid = amountWh === undefined && !/^0?[.,]?$/.test(kwh.value);
  return (
    <div class="card padded">
      <label for="amount">{label}</label>
      <div class="amount">
        <input
          id="amount"
          inputMode="decimal"
          autocomplete="off"
          aria-invalid={isInvalid}
          value={kwh}
          aria-describedby="amount-unit"
          onInput={(event) => (kwh.value = event.currentTarget.value)}
        />
        <span id="amount-unit">kWh</span>
        <output for="amount">{amountWh && formatNextCost(computeAuthorizationWh(rate, amountWh))}</output>
      </div>
      {isInvalid && (
        <Notice kind="error">
          {translate("amount-invalid", {
            text: kwh.value,
            maximum: formatEnergy(MAX_AMOUNT_WH),
            example: formatEnergy(12_500),
          })}
        </Notice>
      )}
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
