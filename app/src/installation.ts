/** Installing the app on the home screen, and updating it. */

import { signal } from "@preact/signals";
import { registerSW } from "virtual:pwa-register";

export const isUpdateReady = signal(false);
export const applyUpdate = registerSW({ onNeedRefresh: () => (isUpdateReady.value = true) });

/** Set while the browser offers to install the app. */
export const installPrompt = signal<Event & { prompt: () => Promise<void> }>();
addEventListener("beforeinstallprompt", (event) => {
  event.preventDefault();
  installPrompt.value = event as typeof installPrompt.value;
});

export function installApp(): void {
  void installPrompt.value?.prompt();
  installPrompt.value = undefined;
}

/** On iOS, a Safari tab and the installed app have separate storage, so a wallet made in one is missing in the other. */
export const isIosBrowserTab = "standalone" in navigator && navigator.standalone === false;
