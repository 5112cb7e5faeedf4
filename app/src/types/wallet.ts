// Generated from `crates/phone/phone-web` by `UPDATE_EXPECT=1 cargo test --workspace typescript`.

export type ChargerId = number;

export type Charger = { id: ChargerId, name: string, valley: string,
/**
 * Latitude and longitude.
 */
position: [number, number] | null, isUsable: boolean, };

export type Credit = { charger: ChargerId, amountWh: number, };

export type Transit = { charger: ChargerId, amountWh: number, arrivalTime: number, };

export type Relocation = { source: ChargerId,
/**
 * The part that waits for a contact with `source`, or for a second report. `arrivalTime` does not hold for it.
 */
unconfirmedWh: number, charger: ChargerId, amountWh: number, arrivalTime: number, };

export type OutageCause = "declared" | "silent" | "no_connector";

export type Outage = { charger: ChargerId, cause: OutageCause, startTime: number, endTime: number | null,
/**
 * When its credit moves to other chargers; `null` if it stays.
 */
recallTime: number | null, };

export type FundingStatus = { "outlook": "funded" } | { "outlook": "expected", arrival_time: number, } | { "outlook": "late", arrival_time: number, } | { "outlook": "unfunded", shortfall_wh: number, } | { "outlook": "blocked" } | { "outlook": "contested" } | { "outlook": "at_office" } | { "outlook": "unavailable", cause: OutageCause, start_time: number, end_time: number | null, };

export type TripPlan = { charger: ChargerId, amountWh: number, stopTime: number | null, outlook: FundingStatus, readyWh: number, inTransitWh: number, reserveWh: number, unsentWh: number, unconfirmedWh: number, sendDeadline: number | null, requiredSource: ChargerId | null, };

export type TariffRate = { priceMinorPerKwh: number, baseMinorPerKwh: number, };

export type ConnectorPrice = {
/**
 * 0 for all connectors that are not listed.
 */
connector: number,
/**
 * Of a session that starts now.
 */
rate: TariffRate,
/**
 * Outside all `windows`.
 */
standardPriceMinorPerKwh: number,
/**
 * Times of day such as `22:00-06:00`, each with its price.
 */
windows: Array<[string, number]>, currency: string, decimalPlaces: number, };

export type ReceiptStatus = "pending" | "final" | "disputed" | "late";

export type Receipt = { charger: ChargerId, sequence: number, time: number,
/**
 * `null` if this phone has not paid for the session or seen it running.
 */
connector: number | null,
/**
 * `null` for the base price. The amounts below are credit.
 */
rate: TariffRate | null, paidWh: number, advancedWh: number,
/**
 * `null` until the wallet has learned that the session has ended.
 */
deliveredWh: number | null, status: ReceiptStatus,
/**
 * The signed receipt, in hexadecimal. Empty for a session that only the office has reported.
 */
encoded: string, };

export type UnansweredPayment = { charger: ChargerId, time: number,
/**
 * The charger's entries below this sequence number precede the payment.
 */
minSequence: number, };

export type SessionPhase = "waiting_for_car" | "charging" | "stopping" | "ended";

export type SessionReading = { time: number, phase: SessionPhase, deliveredWh: number, powerW: number | null, };

export type KnownSession = { charger: ChargerId, sequence: number, reading: SessionReading | null,
/**
 * A request to stop has left the phone, and the charger has not acknowledged it.
 */
isStopUnanswered: boolean, };

export type VoucherState = "waiting" | "unknown" | "refused" | "redeemed" | "already_used" | "blocked";

export type Voucher = { code: string, state: VoucherState, isPending: boolean,
/**
 * `null` for a typed code that no charger has recognized.
 */
charger: ChargerId | null,
/**
 * The charger that has answered last, and when.
 */
answer: [ChargerId, number] | null,
/**
 * Both are 0 until it is redeemed.
 */
amountWh: number, valueMinor: number,
/**
 * In hexadecimal, once it is redeemed. The office lists the hashes that it has booked.
 */
hash: string | null, };

export type WalletSummary = { isEnrolled: boolean,
/**
 * The wallet has only vouchers, and the office does not serve it.
 */
isGuest: boolean,
/**
 * Oldest first.
 */
vouchers: Array<Voucher>,
/**
 * All credit, less debts.
 */
totalWh: number, available: Array<Credit>, inTransit: Array<Transit>,
/**
 * At the office.
 */
reserveWh: number,
/**
 * `null` if the wallet chooses it.
 */
reserveMinimumWh: number | null, stranded: Array<Credit>, debts: Array<Credit>, plans: Array<TripPlan>,
/**
 * Charger, Wh and expiry time of the credit that `plans` can get only from a top-up.
 */
tripNeeds: Array<[ChargerId, number, number]>, maxPlanDays: number,
/**
 * Those that have not ended.
 */
outages: Array<Outage>, usualChargers: Array<ChargerId>, relocations: Array<Relocation>,
/**
 * In transit to former usual chargers. It is relocated once a charger has reported its arrival.
 */
awaitedRelocations: Array<Transit>,
/**
 * Some of `inTransit` may not have been sent. The next contact repeats those orders.
 */
hasUnansweredOrders: boolean,
/**
 * The most recent ones.
 */
sessions: Array<KnownSession>,
/**
 * When a charger last reported on the account.
 */
reportTime: number | null,
/**
 * Oldest first.
 */
receipts: Array<Receipt>,
/**
 * The charger and the sequence number of each payment with signed meter values.
 */
meteredPayments: Array<[ChargerId, number]>, unansweredPayments: Array<UnansweredPayment>, };

export type Purchase = { amountWh: number, connector: number,
/**
 * What the screen has shown. The wallet pays no more credit per kWh.
 */
rate?: TariffRate, };

export type ContactRequest = {
/**
 * Ends the contact before the wallet identifies itself, if another charger answers.
 */
expectedCharger?: ChargerId, purchase?: Purchase, stopSequence?: number,
/**
 * Asks for the credit at this charger even where the wallet would stay anonymous. It implies `omitsOrders`.
 */
requestsBalance?: boolean,
/**
 * Moves no credit.
 */
omitsOrders?: boolean,
/**
 * Sends nothing that must be stored first: no payment and no order.
 */
isVolatile?: boolean, };

export type Outcome = { charger: ChargerId | null, receiptSequence: number | null,
/**
 * The name of a variant of `Refusal` in `crates/core/sync`.
 */
refusal: string | null,
/**
 * With the refusal `PriceExceeded`, the signed rate that the charger asks for.
 */
rate: TariffRate | null,
/**
 * The other chargers that hold credit, nearest first.
 */
nearestCredit: Array<Credit>,
/**
 * The credit that this contact has set in transit.
 */
transfers: Array<Transit>,
/**
 * False if the charger has refused the key, or is out of use.
 */
hasReport: boolean, isSaleDone: boolean, isSynced: boolean, };

export type Lot = { energy_wh: number, value_minor: number,
/**
 * Rounded. Costs are differences of the value that is left, so that they add up to `value_minor` exactly.
 */
price_minor_per_kwh: number,
/**
 * Given at the cooperative's cost, and so never refunded.
 */
is_gift: boolean, };

export type Lots = Array<Lot>;

export type Rate = { startTime: number,
/**
 * For energy beyond all credit.
 */
priceMinorPerKwh: number, vatBasisPoints: number | null, };

export type BookedCredit = { lots: Lots, overdraft: Lots,
/**
 * By ascending `start_time`. The first also applies to all earlier times.
 */
rates: Array<Rate>, };

export type UnbookedSession = { time: number,
/**
 * What was delivered, or else what was paid.
 */
energyWh: number,
/**
 * The rest of the payment. The books hold it from the payment until the close.
 */
returnedWh: number,
/**
 * What the payment has taken, if that is booked.
 */
paidLots: Lots | null,
/**
 * False if it will probably never be final. It then takes no credit from other sessions.
 */
isExpected: boolean, };

export type SessionCost = { amountMinor: number, vatMinor: number, vatBasisPoints: number | null, priceMinorPerKwh: number | null, lots: Lots, };

export type Projection = {
/**
 * One for each session.
 */
costs: Array<SessionCost>,
/**
 * Several sessions share credit of several prices. The first to be final at the office gets the oldest.
 */
dependsOnOrder: boolean,
/**
 * The credit that is left.
 */
lots: Lots, balanceMinor: number, };
