/** The worker's interface. Calls run one at a time, and each returns only once what it wrote is durable. */

import { expose } from "comlink";
import { Files, Wallet } from "../../generated/cowbridge_phone_web";
import { formatReceiptKey } from "../books";
import type { Reply } from "../member-api";
import type {
  Bytes,
  Charger,
  ConnectorPrice,
  ContactRequest,
  Cooperative,
  Outcome,
  Profile,
  Snapshot,
  WalletSummary,
} from "../types";
import { adoptKey, createBackup, restoreWallet } from "./account-change";
import { DurableWallet } from "./durable-wallet";
import { projectBooks } from "./projection";
import { Storage } from "./storage";

const SALE_POLL_INTERVAL_MS = 200;

let current: DurableWallet | undefined;
let queue: Promise<unknown> = Promise.resolve();
let isPaymentImminent = false;
let isSaleDone = false;
let isContactVolatile = false;
/** Until the page has shown the result of the sale, and continues or ends the contact. */
let isSaleRunning = false;
/** The keys of the receipts from before the first deferred one. */
let storedReceiptKeys = new Set<string>();

function getTime(): number {
  return Math.floor(Date.now() / 1000);
}

function runTransaction<T>(
  run: (state: DurableWallet) => T | Promise<T>,
  profileChanges?: Profile,
  mayDefer = false,
): Promise<T> {
  const result = queue.then(async () => {
    const state = (current ??= await DurableWallet.open());
    try {
      return await run(state);
    } finally {
      // Also after an error: a receipt stands although the message after it is invalid.
      await state.commit(profileChanges, mayDefer).catch((error: unknown) => {
        // Memory is ahead of storage, so the next call starts from storage.
        if (state.hasLostWrites) {
          current = undefined;
          state.close();
        }
        throw error;
      });
    }
  });
  queue = result.catch(() => undefined);
  return result;
}

function callWallet<T>(call: (wallet: Wallet) => T): Promise<T> {
  return runTransaction((state) => call(state.getWallet()));
}

/** Commits the wallet together with the profile changes that `change` returns. */
function changeAccount(change: (state: DurableWallet) => Profile): Promise<void> {
  const profileChanges: Profile = {};
  return runTransaction((state) => void Object.assign(profileChanges, change(state)), profileChanges);
}

const api = {
  getSnapshot: (): Promise<Snapshot> =>
    runTransaction((state) => {
      const { wallet, profile, isCacheVolatile, deferredWrites } = state;
      if (!wallet) return { wallet: null, profile, isCacheVolatile };
      const summary = wallet.getSummary(getTime()) as WalletSummary;
      const projection = profile.account && projectBooks(profile.account, wallet, summary, getTime());
      return {
        wallet: summary,
        publicKey: wallet.getPublicKey(),
        profile,
        projection,
        isCacheVolatile,
        hasDeferredWrites: deferredWrites.length > 0,
        deferredReceiptKeys: state.hasDeferredReceipts()
          ? summary.receipts.map(formatReceiptKey).filter((key) => !storedReceiptKeys.has(key))
          : [],
      };
    }),

  listChargers: (): Promise<Charger[]> => runTransaction(({ wallet }) => (wallet?.listChargers() ?? []) as Charger[]),

  listPrices: (charger: number): Promise<ConnectorPrice[]> =>
    callWallet((wallet) => wallet.listPrices(charger, getTime()) as ConnectorPrice[]),

  computeNeededCreditWh: (charger: number, energyWh: number, time: number): Promise<number> =>
    callWallet((wallet) => wallet.computeNeededCreditWh(charger, energyWh, time)),

  updateProfile: (changes: Profile): Promise<void> => runTransaction(() => undefined, changes),

  /** Loads the relay cache in steps, between which other calls run. It pauses during a sale. */
  async loadCache(): Promise<void> {
    do {
      while (isSaleRunning || isPaymentImminent)
        await new Promise((resolve) => setTimeout(resolve, SALE_POLL_INTERVAL_MS));
    } while (await runTransaction((state) => state.loadCachePartition()));
  },

  /** Also pauses `loadCache`, because a payment would have to wait for the step that is running. */
  setPaymentImminent: (isImminent: boolean): void => void (isPaymentImminent = isImminent),

  /** For a wallet that cannot be opened. */
  deleteWallet: (): Promise<void> => Storage.deleteDatabase(),

  signKeyRotation: (challenge: Bytes, nextKey: Bytes): Promise<Bytes> =>
    callWallet((wallet) => wallet.signKeyRotation(challenge, nextKey) as Bytes),

  /** The stored wallet may be missing, or be that of another cooperative. */
  signFirstRequest: (roster: Bytes, challenge: Bytes, nextKey: Bytes, invitationCode?: string): Promise<Bytes> =>
    runTransaction(
      () => Wallet.create(new Files(), roster).signFirstRequest(challenge, nextKey, invitationCode) as Bytes,
    ),

  adoptKey: (roster: Bytes, nextKey: Bytes, reply: Reply): Promise<void> =>
    changeAccount((state) => adoptKey(state, roster, nextKey, reply, getTime())),

  restoreWallet: (backup: Bytes, backupTime: number): Promise<void> =>
    changeAccount((state) => restoreWallet(state, backup, backupTime, getTime())),

  createBackup: (): Promise<{ backup: Bytes; publicKey: string }> => runTransaction(createBackup),

  exportMeterValues: (charger: number, sequence: number): Promise<string> =>
    runTransaction((state) => state.getWallet().exportMeterValues(charger, sequence)),

  /** Counts a backup of `publicKey` as saved, unless that key has been replaced. */
  confirmBackup: (publicKey: string): Promise<void> =>
    changeAccount(({ wallet }) => (wallet?.getPublicKey() === publicKey ? { backupTime: getTime() } : {})),

  createGuest: (roster: Bytes, cooperative: Cooperative, voucher: string): Promise<void> =>
    changeAccount((state) => {
      state.changeWallet(roster, (wallet) => wallet.addVoucher(voucher));
      return { cooperative };
    }),

  addVoucher: (text: string): Promise<void> => callWallet((wallet) => wallet.addVoucher(text)),

  removeVoucher: (code: string): Promise<void> => callWallet((wallet) => wallet.removeVoucher(code)),

  setUsualChargers: (chargers: number[]): Promise<void> =>
    callWallet((wallet) => wallet.setUsualChargers(Uint32Array.from(chargers))),

  signOfficeRequest: (challenge: Bytes, collectedWh: number): Promise<Bytes> =>
    callWallet((wallet) => wallet.signOfficeRequest(challenge, collectedWh, undefined, getTime()) as Bytes),

  signTripNeeds: (challenge: Bytes, needs: WalletSummary["tripNeeds"]): Promise<Bytes> =>
    callWallet((wallet) => wallet.signTripNeeds(challenge, needs) as Bytes),

  applyAnswer: (answer: string): Promise<void> => callWallet((wallet) => wallet.applyAnswer(answer)),

  applyAnswerFile: (answer: Bytes): Promise<void> => callWallet((wallet) => wallet.applyAnswerFile(answer)),

  recordOnlineContact: (): Promise<void> => callWallet((wallet) => wallet.recordOnlineContact(getTime())),

  setReserveMinimum: (minimumWh?: number): Promise<void> => callWallet((wallet) => wallet.setReserveMinimum(minimumWh)),

  describeReservePlan: (): Promise<string | undefined> => callWallet((wallet) => wallet.describeReservePlan(getTime())),

  signReserveRequest: (challenge: Bytes): Promise<Bytes> =>
    callWallet((wallet) => wallet.signReserveRequest(challenge, getTime()) as Bytes),

  planStop: (charger: number, amountWh: number, stopTime: number): Promise<void> =>
    callWallet((wallet) => wallet.planStop(charger, amountWh, stopTime, getTime())),

  cancelStop: (charger: number, stopTime: number | null): Promise<void> =>
    callWallet((wallet) => wallet.cancelStop(charger, stopTime)),

  /** Returns the first bytes to send. */
  beginContact(request: ContactRequest): Promise<Bytes> {
    [isSaleRunning, isSaleDone, isContactVolatile] = [true, false, request.isVolatile === true];
    return runTransaction((state) => {
      const wallet = state.getWallet();
      if (request.isVolatile && !state.hasDeferredReceipts()) {
        storedReceiptKeys = new Set((wallet.getSummary(getTime()) as WalletSummary).receipts.map(formatReceiptKey));
      }
      return wallet.beginContact(request, getTime()) as Bytes;
    });
  },

  /** Returns the bytes to send. Input that follows the end of the sale stays buffered until the next call. */
  receiveBytes: (bytes: Bytes): Promise<{ output: Bytes; outcome: Outcome }> =>
    runTransaction(
      async (state) => {
        if (isSaleDone) isSaleRunning = false;
        while (isSaleDone && (await state.loadCachePartition()));
        const output = state.getWallet().receiveBytes(bytes) as Bytes;
        const outcome = state.getWallet().getOutcome(getTime()) as Outcome;
        isSaleDone = outcome.isSaleDone;
        return { output, outcome };
      },
      undefined,
      isContactVolatile,
    ),

  endContact: (): Promise<void> =>
    runTransaction(({ wallet }) => {
      isSaleRunning = false;
      wallet?.endContact(getTime());
    }),
};

export type WalletWorker = typeof api;

expose(api);
