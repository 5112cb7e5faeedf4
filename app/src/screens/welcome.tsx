/** The screens of a phone without an account. */

import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { useAction } from "../components/action";
import { Notice, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { restoreBackup } from "../files";
import { isIosBrowserTab } from "../installation";
import { joinCooperative } from "../office";
import { replaceRoute, route } from "../router";

export function WelcomeScreen(): VNode {
  const code = useSignal(route.value.parameters.get("code") ?? "");
  const join = useAction(() => joinCooperative(code.value).then(() => replaceRoute("/")));
  return (
    <Screen title="Welcome to Cowbridge">
      <section class="hero">
        <p class="headline">Charge in the valleys, with or without signal.</p>
        <p>Your credit is on your phone. You pay only for what goes into your car.</p>
      </section>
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
            maxLength={40}
            autocomplete="off"
            autocapitalize="characters"
            spellcheck={false}
            placeholder="XXXX-XXXX-XXXX-XXXX"
            value={code}
            onInput={(event) => (code.value = event.currentTarget.value)}
          />
          <p class="hint">The cooperative's office gives you this code. Joining needs internet.</p>
        </div>
        {join.errorNotice}
        <button class="primary" disabled={join.isRunning}>
          {join.isRunning ? "Joining…" : "Join"}
        </button>
      </form>
      <a class="button" href="#/recover">
        I already have an account
      </a>
    </Screen>
  );
}

export function RecoveryScreen(): VNode {
  const restore = useAction(async (file: File | undefined) => {
    if (file) await restoreBackup(file).then(() => replaceRoute("/"));
  });
  return (
    <Screen title="Get your credit back" backHref="#/join">
      <p>A new phone, or this one has cleared the app's data? Your credit is not lost.</p>
      <section class="card padded">
        <h2>With a backup</h2>
        <p>This works at once, also without internet.</p>
        <label class="button primary">
          Choose the backup file
          <input type="file" onChange={(event) => restore.start(event.currentTarget.files?.[0])} />
        </label>
      </section>
      {restore.errorNotice}
      <section class="card padded">
        <h2>Without a backup, or if the phone was stolen</h2>
        <p>Ask the office for a new invitation code. It moves your credit to this phone and locks the old one out.</p>
        <a class="button" href="#/join">
          Enter a code
        </a>
        <OfficeContact />
      </section>
    </Screen>
  );
}
