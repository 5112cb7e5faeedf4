# Languages

**Decision:** Fluent catalogues, read at run time by `fluent-bundle` in Rust and `@fluent/bundle` in the app. A cooperative's file overrides single messages, and the office checks it against the English catalogue before any reader sees it. The translations are model-made.

## Problem

The app had about 560 English texts, some of them built from fragments (`The charger` + `is closed from…`, `X more is` + `expected by…`) that no other language can put in that order. A cooperative must be able to add a language without a compiler, and the app must have it offline.

## Options

These were compared by reading; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Format | Fluent: plain text at run time, plurals, one project's libraries in both languages. `age` had put the Rust one in the dependency tree already | gettext: keyed by English text, so each rewording drops a cooperative's correction, and `.mo` files need a compile step. ICU MessageFormat: it defines a message, but no file |
| Formats on paper | The messages `format-…`. English keeps its ISO dates and narrow spaces, and a new language brings its own | ICU4X: its English differs from what statements have always shown, and every charger's executable would hold its locale data |
| Formats in the app | `Intl`, with the app's language and the phone's region | The phone's locale alone: German text would have English month names |
| A member's language | A table of its own, read at printing | A column of the issued statement: it would change the JSON, and a member could not get an old statement in another language |
| An invalid file | Printing fails, the server logs it, and apps keep their copy | Refusing to start: an upgrade that renames a message would stop top-ups. Skipping the file: statements would go out in the wrong language unnoticed |
| Storage on the phone | `localStorage`, which is synchronous, so the first screen is right | The wallet's profile: it is missing on the screens that report a storage fault |

References, terms and functions are refused. That excludes cycles and exponential expansion, and leaves only the syntax on which both libraries agree.

## What went wrong

French and Italian participles agree with the number in `{ $energy } added`, which reaches the message as formatted text. Those messages use a noun instead (`Crédit ajouté : 1 kWh`), and need no second variable.
