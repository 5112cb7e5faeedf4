// Generated from `crates/office/treasury` by `UPDATE_EXPECT=1 cargo test --workspace typescript`.

import type { BookedCredit, ChargerId, Lots } from "./wallet";

export type BookedSession = { charger: ChargerId, sequence: number, period: number, time: number, paidWh: number,
/**
 * `None` until the close is final.
 */
deliveredWh: number | null, amountMinor: number, vatMinor: number, vatBasisPoints: number | null, priceMinorPerKwh: number | null,
/**
 * With `base_price_minor_per_kwh`, the rate of a session under a tariff. The other fields are then for credit.
 */
tariffPriceMinorPerKwh?: number, basePriceMinorPerKwh?: number,
/**
 * What the payment has taken, until the close is final.
 */
lots?: Lots, };

export type MemberPayment = { time: number,
/**
 * Credit at the cooperative's cost.
 */
isGift: boolean, amountMinor: number,
/**
 * The part that has repaid a reversed payment.
 */
repaidMinor: number, amountWh: number,
/**
 * The last three say how it was reversed.
 */
state: "collected" | "uncollected" | "void" | "charged back" | "refunded", };

export type ForgivenDebt = { period: number, time: number, energy_wh: number, value_minor: number, };

export type CreditInDoubt = { charger: ChargerId, amountWh: number, };

export type OwedCredit = { time: number, amountWh: number, valueMinor: number, };

export type Seller = { period: number, name: string, address: string, vatNumber: string | null, };

export type Site = { charger: ChargerId, address: string | null, postalCode: string | null, city: string | null, evseId: string | null, connectorStandard: string | null, };

export type PhoneState = "active" | "blocked" | "removed" | "closed";

export type PhoneRow = { driver: number, name: string, state: PhoneState, block_time: number | null, monthly_limit_minor: number | null,
/**
 * What it has got from the shared balance in the current calendar month.
 */
drawn_minor: number,
/**
 * The value of its credit less any overdraft, according to the final ledger. For a closed phone, what has not
 * returned to the member yet.
 */
credit_minor: number, };

export type PhoneInvitationRow = { member_id: string, name: string, monthly_limit_minor: number | null, expiry_time: number, };

export type SharedAccount = {
/**
 * With the payments that no draw has needed yet, and less all debts in money.
 */
balance_minor: number, phones: Array<PhoneRow>, invitations: Array<PhoneInvitationRow>, };

export type MemberAccount = { memberId: string, name: string, cooperativeName: string, currency: string, decimalPlaces: number,
/**
 * For new credit.
 */
priceMinorPerKwh: number,
/**
 * What the remaining credit was bought for, on average.
 */
creditPriceMinorPerKwh: number, isCreditPriceUniform: boolean,
/**
 * Without the payments that wait for the treasurer after a restore.
 */
uncollectedWh: number, iban: string | null, paymentReference: string, bookedSessions: Array<BookedSession>, credit: BookedCredit,
/**
 * The one that was recorded last comes first.
 */
payments: Array<MemberPayment>,
/**
 * Owed for reversed payments.
 */
chargebackMinor: number, forgivenDebts: Array<ForgivenDebt>, creditInDoubt: Array<CreditInDoubt>, owedCredits: Array<OwedCredit>,
/**
 * In hexadecimal, those of the vouchers that `credit` includes.
 */
voucherHashes: Array<string>,
/**
 * By ascending period.
 */
sellers: Array<Seller>,
/**
 * Those of the booked sessions, and all in the valleys where the wallet last placed credit.
 */
sites: Array<Site>,
/**
 * For a member with several phones, or with a limit.
 */
shared?: SharedAccount,
/**
 * The phone's own number in `shared`.
 */
driver?: number, };
