/** The app's own types, and those that `types/` generates from the Rust code. Times are Unix seconds. */

import type { Projection } from "./books";
import type { MemberAccount } from "./types/office";
import type { WalletSummary } from "./types/wallet";

export type * from "./types/wallet";

export type Bytes = Uint8Array<ArrayBuffer>;

export interface Cooperative {
  contact: string | null;
  /** By charger name, for those that do not use the default. */
  chargerAddresses: Record<string, string>;
}

/** A profile that an earlier release has stored may lack these, until the next answer from the office. */
type LaterField =
  | "credit"
  | "payments"
  | "chargebackMinor"
  | "forgivenDebts"
  | "creditInDoubt"
  | "owedCredits"
  | "sellers"
  | "sites"
  | "voucherHashes";

export type Account = Omit<MemberAccount, LaterField> & Partial<Pick<MemberAccount, LaterField>>;

/** Why the office does not accept a key. */
export type Revocation = "unknown" | "replaced" | "blocked" | "closed";

/** What the app stores beside the wallet. Losing it loses no credit. */
export interface Profile {
  cooperative?: Cooperative;
  account?: Account;
  officeTime?: number;
  /** The office no longer accepts this wallet's key. */
  isRevoked?: boolean;
  revocation?: Revocation;
  /** The secret key that replaces the wallet's, once the office has accepted it. */
  nextKey?: Bytes;
  /** The recovery code that the office stores if it accepts `nextKey` with an invitation. */
  nextRecoveryCode?: string;
  /** The account's recovery code, until the driver has written it down. */
  recoveryCode?: string;
  /** When this phone took the account over from one whose last payments it may lack. */
  recoveryTime?: number;
  /** Whether other phones of this account can still pay, until the driver dismisses the notice. */
  otherPhones?: "valid" | "revoked";
  /** An invitation has brought the account without the old phone's trips, until the driver dismisses the notice. */
  hasDroppedTrips?: boolean;
  /** Set once the driver has chosen them, or has restored a backup. The wallet has the current list. */
  usualChargers?: number[];
  backupTime?: number;
  /** When the wallet got its key. */
  keyTime?: number;
  /** The wallet's `tripNeeds` that the office has, as JSON. Empty if it may have those of another phone. */
  sentTripNeeds?: string;
  /** The receipt keys of those of the wallet's sessions that have been on screen. */
  seenSessions?: string[];
  carriedContactCount?: number;
  /** The cache has updates that the office has not been offered. */
  hasUpdatesForOffice?: boolean;
  /** When the app last exchanged updates with the office. */
  officeRelayTime?: number;
  isOfficeRelayDisabled?: boolean;
}

export interface Snapshot {
  wallet: WalletSummary | null;
  publicKey?: string;
  profile: Profile;
  /** Missing until the office has named its prices. */
  projection?: Projection;
  /** Storage ran out, so the relay cache is kept in memory only. */
  isCacheVolatile: boolean;
  /** Storage ran out, so the latest reports are kept in memory only. */
  hasDeferredWrites?: boolean;
  /** The receipts among those reports. Their sessions can be followed and stopped, but they are not shown. */
  deferredReceiptKeys?: string[];
}
