# Changing the account on a phone

**Decision.** The app stores a next key beside the wallet, and adopts it only with the office's answer. Joining, a
replacement code and locking out other phones share that path. The wallet keeps its state if the driver stays the same.

## Problem

The app replaced its key before it sent a code, so one wrong code made a blocked account vanish, and an enrolled phone had
to ignore replacement links (A9, A10). The file of receipts outlived the wallet, also for another member. Every 401 was
shown as "Your credit is kept for you", even for a closed account.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Locking out a lost phone | The old key signs the new one. A thief can do the same, so that leaves a clerk's replacement code valid, and is refused while a block may be lost in a restore. | Doing it at every restore of a backup: that must work offline, and would invalidate the backup after a mere eviction. Letting the wallet request its own code: a thief would replace the owner's. |
| The wallet after a change of key | It keeps payments, transfers and trips, and restarts only its channels. | Starting from the office's rows, which are days old: a phone that knows of 170 kWh would show 200. |
| Another member's receipts | Filtered by driver number, which also repairs phones that 0.2.0 has mixed. | Deleting them: they are signed proof of payment. |
| Receipts on a new phone | The office's final sessions, without a signature until the charger issues the receipt again. For 14 days the app says that recent payments may be missing. | Signed receipts from the office: it holds the ledger, not the chargers' keys. |
