/** The screens that bring an account to this phone. */

import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { LanguageSetting } from "../components/language";
import { useAction } from "../components/action";
import { CodeInput } from "../components/code-input";
import { Notice, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { isIosBrowserTab } from "../installation";
import { translate } from "../languages";
import { joinCooperative, restoreBackup } from "../membership";
import { arrivedWh, syncInBackground } from "../office";
import { replaceRoute, route } from "../router";
import { profile, wallet } from "../state";

function openAccount(): void {
  arrivedWh.value = 0;
  replaceRoute("/");
  syncInBackground();
}

function CurrentAccountNotice({ children }: { children: string }): VNode {
  const name = profile.value.account?.name;
  if (wallet.value?.isGuest) {
    return (
      <Notice kind="warning" title={translate("welcome-guest-credit")}>
        {translate("welcome-guest-credit-hint")}
        <a href="#/">{translate("welcome-keep")}</a>
      </Notice>
    );
  }
  return (
    <Notice kind="warning" title={name ? translate("welcome-account-named", { name }) : translate("welcome-account")}>
      {children} {translate("welcome-account-hint")}
      <a href="#/">{translate("welcome-keep")}</a>
    </Notice>
  );
}

export function WelcomeScreen(): VNode {
  const code = useSignal(route.value.parameters.get("code") ?? "");
  const join = useAction(() => joinCooperative(code.value).then(openAccount));
  return (
    <Screen title={translate("welcome-title")}>
      <section class="hero">
        <p class="headline">{translate("welcome-headline")}</p>
        <p>{translate("welcome-hint")}</p>
      </section>
      {wallet.value?.isEnrolled && <CurrentAccountNotice>{translate("welcome-new-code")}</CurrentAccountNotice>}
      {isIosBrowserTab && (
        <Notice kind="warning" title={translate("common-install-first")}>
          {translate("welcome-install-hint")}
        </Notice>
      )}
      <form onSubmit={join.start}>
        <div class="card padded">
          <label for="code">{translate("welcome-code")}</label>
          <CodeInput id="code" code={code} groupCount={4} isRequired />
          <p class="hint">{translate("welcome-code-hint")}</p>
        </div>
        {join.errorNotice}
        <button class="primary" disabled={join.isRunning}>
          {join.isRunning ? translate("welcome-joining") : translate("welcome-join")}
        </button>
      </form>
      <a class="button" href="#/voucher">
        {translate("welcome-voucher")}
      </a>
      <a class="button" href="#/recover">
        {translate("welcome-recover")}
      </a>
      <LanguageSetting />
    </Screen>
  );
}

export function RecoveryScreen(): VNode {
  const restore = useAction(async (file: File | undefined) => {
    if (file) await restoreBackup(file).then(openAccount);
  });
  return (
    <Screen title={translate("welcome-recover-title")} backHref="#/join">
      <p>{translate("welcome-recover-hint")}</p>
      {wallet.value?.isEnrolled && <CurrentAccountNotice>{translate("welcome-other-backup")}</CurrentAccountNotice>}
      <section class="card padded">
        <h2>{translate("welcome-with-backup")}</h2>
        <p>{translate("welcome-with-backup-hint")}</p>
        <label class="button primary">
          {translate("welcome-choose-backup")}
          <input type="file" onChange={(event) => restore.start(event.currentTarget.files?.[0])} />
        </label>
      </section>
      {restore.errorNotice}
      <section class="card padded">
        <h2>{translate("welcome-without-backup")}</h2>
        <p>{translate("welcome-without-backup-hint")}</p>
        <a class="button" href="#/join">
          {translate("welcome-enter-code")}
        </a>
        <OfficeContact />
      </section>
    </Screen>
  );
}
