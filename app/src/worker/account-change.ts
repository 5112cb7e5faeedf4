/** Changes of the wallet's key or owner. Each returns the profile's changes, which commit together with the wallet. */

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
    backupTime: undefined,
    keyTime: time,
    sentTripNeeds: isSameDriver || reply.isReplacement ? "" : undefined,
    otherPhones: isSameDriver || reply.isReplacement ? "revoked" : undefined,
    ...(!isSameDriver && { recoveryTime: undefined }),
    ...((!isSameDriver || profile.isRevoked) && { usualChargers: undefined }),
    ...(hasMissedEvents && { recoveryTime: time }),
  };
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
  state.changeWallet(roster, (wallet) => wallet.restoreBackup(backup));
  const wallet = state.getWallet();
  return {
    backupTime,
    recoveryTime: time,
    otherPhones: "valid",
    sentTripNeeds: "",
    // The backup holds what the wallet has learned about the driver's chargers.
    usualChargers: [],
    ...(wallet.getPublicKey() !== key && { isRevoked: false, revocation: undefined }),
    ...(wallet.getDriver() !== driver && { account: undefined, officeTime: undefined }),
  };
}
