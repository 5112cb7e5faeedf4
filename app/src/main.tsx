import { render } from "preact";
import { App } from "./app";
import { startSessionPolling } from "./charging";
import { startLanguageSync } from "./languages";
import { startOfficeSync } from "./office";
import { fatalError, loadCache, openWallet } from "./state";
import "./style.css";

async function startApp(): Promise<void> {
  await openWallet();
  startOfficeSync();
  startSessionPolling();
  await loadCache();
}

startLanguageSync();
render(<App />, document.body);
startApp().catch((error: unknown) => (fatalError.value = error));
