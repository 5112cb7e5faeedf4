/** The app's language and its messages: the built-in ones in `locales/app`, and the cooperative's own files. */

import { FluentBundle, FluentNumber, FluentResource } from "@fluent/bundle";
import { negotiateLanguages } from "@fluent/langneg";
import { computed, effect, signal } from "@preact/signals";
import type { ComponentChild } from "preact";
import de from "../../locales/app/de.ftl?raw";
import en from "../../locales/app/en.ftl?raw";
import fr from "../../locales/app/fr.ftl?raw";
import it from "../../locales/app/it.ftl?raw";
import { fetchApi } from "./member-api";

/** By language tag, the text of a Fluent file. */
type MessageFiles = Record<string, string>;

const BUILT_IN_FILES: MessageFiles = { de, en, fr, it };
const CHOICE_KEY = "language";
const FILES_KEY = "message-files";
/** The value of the variable that `embedElement` replaces. It is a noncharacter, so no text has it. */
export const ELEMENT = "\ufdd0";

/** `localStorage` is synchronous, so the first screen has the right language. A browser may deny it. */
function loadSetting<T>(key: string): T | undefined {
  try {
    return (JSON.parse(localStorage.getItem(key) ?? "null") as T | null) ?? undefined;
  } catch {
    return undefined;
  }
}

function storeSetting(key: string, value: unknown): void {
  try {
    localStorage.setItem(key, JSON.stringify(value ?? null));
  } catch {
    // On a full phone, the setting lasts until the app closes.
  }
}

const phoneLocales = signal(navigator.languages);
const officeFiles = signal(loadSetting<MessageFiles>(FILES_KEY) ?? {});
const storedChoice = signal(loadSetting<string>(CHOICE_KEY));

function getBaseLanguage(tag: string): string {
  return tag.split("-")[0]!;
}

/** A regional file is not offered beside its language. It applies on the phones of that region. */
const offeredTags = computed(() => {
  const tags = Object.keys({ ...BUILT_IN_FILES, ...officeFiles.value }).sort();
  return tags.filter((tag) => tag === getBaseLanguage(tag) || !tags.includes(getBaseLanguage(tag)));
});

/** Undefined while the app follows the phone. */
export const chosenLanguage = computed(() => offeredTags.value.find((tag) => tag === storedChoice.value));

const matchedLanguage = computed(
  () =>
    chosenLanguage.value ?? negotiateLanguages([...phoneLocales.value], offeredTags.value, { strategy: "matching" })[0],
);

/** The language with the phone's region. Undefined, and so the phone's own locale, if the app lacks its language. */
export const formatLocale = computed(() => {
  const tag = matchedLanguage.value;
  if (!tag || tag !== getBaseLanguage(tag)) return tag;
  const regionalLocales = phoneLocales.value.filter((locale) => new Intl.Locale(locale).region);
  const regional = regionalLocales.find((locale) => getBaseLanguage(locale) === tag);
  return (
    regional ?? new Intl.Locale(tag, { region: regionalLocales.map((it) => new Intl.Locale(it).region)[0] }).toString()
  );
});

/** Each file overrides those before it: English, the language, and its regional variant. */
function buildBundle(locale: string): FluentBundle {
  // Swiss German has no sharp s.
  const transform = (text: string): string => (locale === "de-CH" ? text.replaceAll("ß", "ss") : text);
  const bundle = new FluentBundle(locale, { useIsolating: false, transform });
  for (const tag of new Set(["en", getBaseLanguage(locale), locale])) {
    for (const text of [BUILT_IN_FILES[tag], officeFiles.value[tag]]) {
      if (text) bundle.addResource(new FluentResource(text), { allowOverrides: true });
    }
  }
  return bundle;
}

const bundle = computed(() => buildBundle(formatLocale.value ?? "en"));

/** Returns the message `id` as plain text. A component that calls it follows a change of the language. */
export function translate(id: string, variables: Record<string, string | number> = {}): string {
  const convertValue = (value: string | number) =>
    typeof value === "number" ? new FluentNumber(value, { useGrouping: false }) : value;
  const values = Object.fromEntries(Object.entries(variables).map(([name, value]) => [name, convertValue(value)]));
  // With a list for errors, a stored file from before an update of the app shows a variable's name, and does not throw.
  return bundle.value.formatPattern(bundle.value.getMessage(id)?.value ?? id, values, []);
}

/** Puts `element` where `text` has `ELEMENT`. */
export function embedElement(text: string, element: ComponentChild): ComponentChild[] {
  const [before, ...after] = text.split(ELEMENT);
  return [before, element, after.join("")];
}

/** Returns the languages with their own names. */
export function listLanguages(): { tag: string; name: string }[] {
  const readName = (text?: string) =>
    new FluentResource(text ?? "").body.find(({ id }) => id === "language-name")?.value;
  return offeredTags.value.map((tag) => {
    const name = readName(officeFiles.value[tag]) ?? readName(BUILT_IN_FILES[tag]);
    return { tag, name: typeof name === "string" ? name : tag };
  });
}

/** With an empty `tag`, the app follows the phone. */
export function chooseLanguage(tag: string): void {
  storedChoice.value = tag;
  storeSetting(CHOICE_KEY, tag);
}

async function downloadMessageFiles(): Promise<void> {
  const files = (await (await fetchApi("languages")).json()) as MessageFiles;
  if (JSON.stringify(files) === JSON.stringify(officeFiles.value)) return;
  officeFiles.value = files;
  storeSetting(FILES_KEY, files);
}

export function startLanguageSync(): void {
  effect(() => void (document.documentElement.lang = formatLocale.value ?? "en"));
  addEventListener("languagechange", () => (phoneLocales.value = navigator.languages));
  // Without internet, or while a file at the office is invalid, the stored files stay.
  const downloadInBackground = (): void => void downloadMessageFiles().catch(() => undefined);
  addEventListener("online", downloadInBackground);
  downloadInBackground();
}
