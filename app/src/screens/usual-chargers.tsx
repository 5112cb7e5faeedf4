import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { useAction } from "../components/action";
import { ChargerSearch } from "../components/chargers";
import { Label, Screen } from "../components/layout";
import { translate } from "../languages";
import { syncInBackground } from "../office";
import { replaceRoute } from "../router";
import { getCharger, profile, updateProfile, wallet, worker } from "../state";
import type { Charger } from "../types";

export function UsualChargersScreen(): VNode {
  const stored = profile.value.usualChargers;
  const selected = useSignal(wallet.value!.usualChargers.filter((id) => getCharger(id).isUsable));
  const save = useAction(async () => {
    await worker.setUsualChargers(selected.value);
    await updateProfile({ usualChargers: selected.value });
    replaceRoute("/");
    syncInBackground();
  });
  const toggleCharger = (id: number): void => {
    const others = selected.value.filter((other) => other !== id);
    selected.value = selected.value.includes(id) ? others : [...others, id];
  };
  const renderRow = ({ id, name, valley }: Charger): VNode => (
    <li key={id}>
      <label class="row">
        <Label title={name} detail={valley} />
        <input type="checkbox" checked={selected.value.includes(id)} onChange={() => toggleCharger(id)} />
      </label>
    </li>
  );
  return (
    <Screen title={translate("usual-chargers-title")} backHref={stored && "#/account"}>
      <p>
        {translate("usual-chargers-hint")}
        {stored && ` ${translate("usual-chargers-removal")}`}
      </p>
      <ChargerSearch renderRow={renderRow} />
      <div class="sticky">
        {save.errorNotice}
        <p class="hint">
          {selected.value.map((id) => getCharger(id).name).join(", ") || translate("usual-chargers-none")}
        </p>
        <button class="primary" onClick={save.start} disabled={save.isRunning || selected.value.length === 0}>
          {translate("usual-chargers-continue")}
        </button>
      </div>
    </Screen>
  );
}
