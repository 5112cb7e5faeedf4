/** The screens that bring an account to this phone. */

import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { useAction } from "../components/action";
import { Notice, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { isIosBrowserTab } from "../installation";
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
      <Notice kind="warning" title="This phone holds guest credit">
        A member's account takes that credit and its receipts off the phone. Only a backup brings them back.
        <a href="#/">Keep it as it is</a>
      </Notice>
    );
  }
  return (
    <Notice kind="warning" title={name ? `This phone holds the account of ${name}` : "This phone holds an account"}>
      {children} takes this account and its receipts off the phone. It loses no credit, and needs a backup or a new code
      to come back.
      <a href="#/">Keep it as it is</a>
    </Notice>
  );
}

export function WelcomeScreen(): VNode {
  const code = useSignal(route.value.parameters.get("code") ?? "");
  const join = useAction(() => joinCooperative(code.value).then(openAccount));
  return (
    <Screen title="Welcome to Cowbridge">
      <section class="hero">
        <p class="headline">Charge in the valleys, with or without signal.</p>
        <p>Your credit is on your phone. You pay only for what goes into your car.</p>
      </section>
      {wallet.value?.isEnrolled && (
        <CurrentAccountNotice>
          A new code for the same member keeps everything, and locks out all other phones. A code for another member
        </CurrentAccountNotice>
      )}
      {isIosBrowserTab && (
        <Notice kind="warning" title="First add this app to your home screen">
          Tap Share, then Add to Home Screen. Open it from there and enter your code. If you have done that already, use
          that app, and scan labels from inside it.
        </Notice>
      )}
      <form onSubmit={join.start}>
        <div class="card padded">
          <label for="code">Invitation code</label>
          <input
            id="code"
            class="code"
            required
            autocomplete="off"
            autocapitalize="characters"
            spellcheck={false}
            placeholder="XXXX-XXXX-XXXX-XXXX"
            value={code}
            onInput={(event) => (code.value = event.currentTarget.value)}
          />
          <p class="hint">
            The cooperative's office gives you this code, or a link to paste here. Joining needs internet.
          </p>
        </div>
        {join.errorNotice}
        <button class="primary" disabled={join.isRunning}>
          {join.isRunning ? "Joining…" : "Join"}
        </button>
      </form>
      <a class="button" href="#/voucher">
        I have a voucher
      </a>
      <a class="button" href="#/recover">
        I already have an account
      </a>
    </Screen>
  );
}

export function RecoveryScreen(): VNode {
  const restore = useAction(async (file: File | undefined) => {
    if (file) await restoreBackup(file).then(openAccount);
  });
  return (
    <Screen title="Get your credit back" backHref="#/join">
      <p>A new phone, or this one has cleared the app's data? Your credit is not lost.</p>
      {wallet.value?.isEnrolled && <CurrentAccountNotice>A backup of another member</CurrentAccountNotice>}
      <section class="card padded">
        <h2>With a backup</h2>
        <p>This works at once, also without internet. With your recovery code you can then lock out the old phone.</p>
        <label class="button primary">
          Choose the backup file
          <input type="file" onChange={(event) => restore.start(event.currentTarget.files?.[0])} />
        </label>
      </section>
      {restore.errorNotice}
      <section class="card padded">
        <h2>Without a backup</h2>
        <p>Ask the office for a new invitation code. It moves your credit to this phone and locks the old one out.</p>
        <a class="button" href="#/join">
          Enter a code
        </a>
        <OfficeContact />
      </section>
    </Screen>
  );
}
