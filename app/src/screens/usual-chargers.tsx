import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { useAction } from "../components/action";
import { ChargerSearch } from "../components/chargers";
import { Label, Screen } from "../components/layout";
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
    <Screen title="Where do you charge?" backHref={stored && "#/account"}>
      <p>
        Chargers have no internet, so your credit is kept ready at the ones you use. Pick yours, the most used first.
        New credit goes mostly to them, and some to chargers nearby. The app learns the rest as you drive.
        {stored && " If you remove one, its credit moves to the others, which takes some days."}
      </p>
      <ChargerSearch renderRow={renderRow} />
      <div class="sticky">
        {save.errorNotice}
        <p class="hint">{selected.value.map((id) => getCharger(id).name).join(", ") || "Pick at least one."}</p>
        <button class="primary" onClick={save.start} disabled={save.isRunning || selected.value.length === 0}>
          Continue
        </button>
      </div>
    </Screen>
  );
}
