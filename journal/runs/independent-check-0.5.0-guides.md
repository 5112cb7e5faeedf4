# Release 0.5.0 as a new user

A model that had written neither the code nor the manual followed the guides, after their split from the reference pages.

## Method

| Part | What ran |
| --- | --- |
| Installation | `cargo install --locked --git` of b6b4a6ab, in 29 CPU minutes. Then `cowbridge demo` as `nobody`, in an empty directory: no check failed |
| Guides | Their commands, on an office and four chargers as processes, with a release build. That covers `charger install --root`, simulated stations, an upgrade from 0.4.0, restores with and without a mirror, and a bundle import |
| Other pages | Each `cowbridge` command and option in `docs/` was compared with `--help`. None was unknown |
| Languages | Statements, labels and voucher sheets in all four, and in a fifth from the template. Markup in a message stayed text. A file with a byte order mark or CRLF was read, and one in UTF-16 or with a missing variable refused by line |
| CSV files | 237 copies of the files for roads, tariffs, hosts' rates and members' languages, each changed in one way, as people and spreadsheets save them |

## Finds

No amount was wrong, no file was misread, and no command crashed. These steps failed as written, and the guides are corrected:

- `allowance plan --history sessions.csv` named the session log of another guide, which has other columns. A new office has no final sales to plan from.
- `charger labels` lacked `--config`, and the host's audit the packaged path.
- `[ocpp]` conflicts with `meter`, which must be removed.
- Invitations need `app.toml`. `block` and `refund` refuse a member without a phone.
- A restore without a mirror loses the CSV mappings saved since the backup, so the same bank file could not be imported again.
- No page said how a command-line wallet brings updates to the office, and one said that its backup lacks the receipts.

## Fixed afterwards

| Find | Fix |
| --- | --- |
| On a statement with several phones, *Credit issued* showed 0.00 for a first phone whose payment preceded the shared balance. The payments and totals were right | The column counted only grants from that balance, so it missed desk payments and make-goods too. It now counts them |
| A voucher sheet could state `50.000 kWh` beside `50,000 kWh` | It rounds down to two decimals, and drops trailing zeros. Dropping zeros alone would have left `33.333` beside `33,333` |
| After its success, `activate-format` said "There is nothing to activate" | Only `office fleet` says so |
| `refund` of a closed member without a phone advised `office collect` | It says that there is no credit. `block` and other commands that need a phone say that the account is closed |
| The language `Français` with a combining cedilla was refused | Names are compared in NFC |

## The size of a release

The stripped x86-64 executable with the testbed has grown from 48 to 64 MB since 0.4.0, and the delta has 14 MB. A publication holds 32 MB. The packages are built with `--no-default-features`, so without the testbed; their sizes were not measured. Three deltas of 14 MB would be refused, and the manual did not say what to do then. It now describes [publishing in turn](../../docs/reference/releases.md#files-that-exceed-one-publication), from a reading of the code; that was not run.

## Not tried

Debian packages and systemd units, `scripts/try-app` and the app's screens, the bindings, camt files, the installation of a carried release, and steps that wait for days. No native speaker has read the translations.
