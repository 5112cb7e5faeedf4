/** The Rust wallet on durable storage. It writes to memory, and `commit` must follow before any result leaves. */

import initialize, { Files, Wallet } from "../../generated/cowbridge_phone_web";
import { isStorageFault } from "../errors";
import type { Bytes, Profile } from "../types";
import { type Batch, type FileWrite, Storage } from "./storage";

const moduleReady = initialize();
const RECEIPTS_FILE = "receipts";
/** A copy of the charger's entries, which can be far larger than the receipt that they come with. */
const RECEIPTED_ENTRIES_FILE = "receipted-entries";

export class DurableWallet {
  isCacheVolatile = false;
  deferredWrites: FileWrite[] = [];
  /** True after a failed commit of the wallet's writes. Only a reopened wallet is then consistent with storage. */
  hasLostWrites = false;
  private replacesFiles = false;

  private constructor(
    private readonly storage: Storage,
    public files: Files,
    public wallet: Wallet | undefined,
    public profile: Profile,
  ) {}

  static async open(): Promise<DurableWallet> {
    const [stored] = await Promise.all([Storage.open(), moduleReady]);
    const files = new Files();
    for (const { file, bytes } of stored.files) files.supplyChunk(file, bytes);
    return new DurableWallet(stored.storage, files, Wallet.open(files), stored.profile);
  }

  close(): void {
    this.wallet?.free();
    this.files.free();
    this.storage.close();
  }

  getWallet(): Wallet {
    if (!this.wallet) throw new Error("there is no wallet on this phone");
    return this.wallet;
  }

  hasDeferredReceipts(): boolean {
    return this.deferredWrites.some(({ file }) => file === RECEIPTS_FILE);
  }

  /** Loads one more partition of the relay cache. Returns false if there was none left. */
  async loadCachePartition(): Promise<boolean> {
    const file = this.wallet?.getNextCacheFile();
    if (file === undefined) return false;
    for (const { bytes } of await this.storage.readCacheFile(file)) this.files.supplyChunk(file, bytes);
    this.getWallet().loadCachePartition();
    return true;
  }

  /**
   * Calls `change` with the wallet of the cooperative of `roster`. If that must be created, it replaces the stored one
   * once `change` has succeeded.
   */
  changeWallet<T>(roster: Bytes, change: (wallet: Wallet) => T): T {
    if (this.wallet?.hasRoster(roster)) return change(this.wallet);
    const files = new Files();
    const wallet = Wallet.create(files, roster);
    const result = change(wallet);
    this.wallet?.free();
    this.files.free();
    [this.files, this.wallet, this.deferredWrites, this.replacesFiles] = [files, wallet, [], true];
    return result;
  }

  /**
   * Stores what the wallet has written, and `profileChanges`. When storage is full, the relay cache makes room, and then
   * the receipted entries wait for the next commit. If that is not enough and `mayDefer` is set, all writes wait.
   */
  async commit(profileChanges?: Profile, mayDefer = false): Promise<void> {
    const profile = profileChanges && { ...this.profile, ...profileChanges };
    const { wallet: writes, cache } = this.files.takeWrites() as Batch;
    if (writes.length + cache.length === 0 && !profile) return;
    const isReplaced = ({ file }: FileWrite): boolean => writes.some((write) => write.file === file && !write.offset);
    const wallet = [...this.deferredWrites.filter((write) => !isReplaced(write)), ...writes];
    try {
      this.deferredWrites = await this.storeBatch({ wallet, cache, profile, replacesFiles: this.replacesFiles });
    } catch (error) {
      if (!mayDefer || !isStorageFault(error)) {
        this.hasLostWrites = writes.length + cache.length > 0 || !isStorageFault(error);
        throw error;
      }
      this.deferredWrites = wallet;
      return;
    }
    [this.profile, this.replacesFiles] = [profile ?? this.profile, false];
  }

  /** Returns the writes of receipted entries that did not fit. */
  private async storeBatch(batch: Batch): Promise<FileWrite[]> {
    try {
      await this.storeBatchBeforeCache(batch);
      return [];
    } catch (error) {
      const entries = batch.wallet.filter(({ file }) => file === RECEIPTED_ENTRIES_FILE);
      if (!isStorageFault(error) || entries.length === 0) throw error;
      await this.storage.commit({ ...batch, wallet: batch.wallet.filter((it) => !entries.includes(it)), cache: [] });
      return entries;
    }
  }

  private async storeBatchBeforeCache(batch: Batch): Promise<void> {
    try {
      await this.storage.commit(this.isCacheVolatile ? { ...batch, cache: [] } : batch);
    } catch (error) {
      if (!isStorageFault(error)) throw error;
      this.isCacheVolatile = true;
      await this.storage.clearCache();
      await this.storage.commit({ ...batch, cache: [] });
    }
  }
}
