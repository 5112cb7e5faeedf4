/** Backups, and changes of the wallet's key or owner. Each change returns the profile's changes, which commit together with the wallet. */

import { Wallet } from "../../generated/cowbridge_phone_web";
import { AppError } from "../errors";
import { buildProfile, type Reply } from "../member-api";
import type { Bytes, Profile } from "../types";
import type { DurableWallet } from "./durable-wallet";

export function adoptKey(state: DurableWallet, roster: Bytes, nextKey: Bytes, reply: Reply, time: number): Profile {
  const isSameDriver = state.changeWallet(roster, (wallet) => wallet.adoptKey(nextKey, reply.answer));
  const { profile } = state;
  const hasMissedEvents = isSameDriver ? profile.isRevoked : reply.isReplacement;
  return {
    ...buildProfile(reply),
    nextKey: undefined,
    nextRecoveryCode: undefined,
    // A change of key without an invitation keeps the account's code.
    recoveryCode: profile.nextRecoveryCode ?? (isSameDriver ? profile.recoveryCode : undefined),
    backupTime: undefined,
    keyTime: time,
    sentTripNeeds: isSameDriver || reply.isReplacement ? "" : undefined,
    otherPhones: isSameDriver || reply.isReplacement ? "revoked" : undefined,
    ...(!isSameDriver && { recoveryTime: undefined, hasDroppedTrips: reply.isReplacement }),
    ...((!isSameDriver || profile.isRevoked) && { usualChargers: undefined }),
    ...(hasMissedEvents && { recoveryTime: time }),
  };
}

/** The part of the profile without which a restored phone could not reach its chargers. */
type BackedUpProfile = Pick<Profile, "cooperative">;

export function createBackup(state: DurableWallet): { backup: Bytes; publicKey: string } {
  const wallet = state.getWallet();
  const appData: BackedUpProfile = { cooperative: state.profile.cooperative };
  return { backup: wallet.createBackup(JSON.stringify(appData)) as Bytes, publicKey: wallet.getPublicKey() };
}

export function restoreWallet(state: DurableWallet, backup: Bytes, backupTime: number, time: number): Profile {
  const { wallet: previous, profile } = state;
  const [driver, key, roster] = [
    previous?.getDriver(),
    previous?.getPublicKey(),
    Wallet.extractRoster(backup) as Bytes,
  ];
  // The office has accepted this wallet, so the backup is of another cooperative.
  if (profile.account && previous?.hasRoster(roster) === false) throw new AppError("InvalidBackup");
  // The phone's key may have no other copy.
  if (!profile.isRevoked && previous?.supersedesBackup(backup)) throw new AppError("OutdatedBackup");
  const appData = state.changeWallet(roster, (wallet) => wallet.restoreBackup(backup));
  const wallet = state.getWallet();
  const { cooperative } = JSON.parse(appData || "{}") as BackedUpProfile;
  return {
    // The office's last answer is newer than the backup.
    ...(cooperative && !profile.account && { cooperative }),
    hasDroppedTrips: undefined,
    backupTime,
    recoveryTime: time,
    otherPhones: "valid",
    sentTripNeeds: "",
    // The backup holds what the wallet has learned about the driver's chargers.
    usualChargers: [],
    ...(wallet.getPublicKey() !== key && { isRevoked: false, revocation: undefined, recoveryCode: undefined }),
    ...(wallet.getDriver() !== driver && { account: undefined, officeTime: undefined }),
  };
}
