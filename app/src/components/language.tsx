import type { VNode } from "preact";
import { chosenLanguage, chooseLanguage, listLanguages, translate } from "../languages";

export function LanguageSetting(): VNode {
  return (
    <label class="card padded">
      {translate("language-setting")}
      <select value={chosenLanguage.value ?? ""} onChange={(event) => chooseLanguage(event.currentTarget.value)}>
        <option value="">{translate("language-automatic")}</option>
        {listLanguages().map(({ tag, name }) => (
          <option key={tag} value={tag} lang={tag}>
            {name}
          </option>
        ))}
      </select>
    </label>
  );
}
