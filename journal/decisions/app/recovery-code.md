# A change of key needs a recovery code

**Decision.** The phone creates an 80-bit code when it redeems an invitation. The office stores its hash under the wallet's key, and requires it for `POST key`. No backup holds it, and the app deletes it after a day.

**Problem.** The wallet's key alone authorized a change of key, so whoever held a lost phone or a backup could lock the owner out until a clerk sent an invitation.

| Option | Why not |
| --- | --- |
| Only a clerk changes keys | A thief could spend until the office opens |
| The invitation code as the second factor | It is in the mail on the lost phone |
| The office creates the code | A lost reply would lose it |
| A wallet sets its first code at any time | A thief would set it first. Members who joined earlier therefore need one new invitation |
| A delay, in which the old key can object | The thief has the old key too |

**Cost.** One row per key. A thief who reads the code on the phone's first day can still lock the owner out, until the office sends an invitation. After a restore of the office, a key that is newer than the backup has no code.
