/** The Rust wallet on durable storage. It writes to memory, and `commit` must follow before any result leaves. */

import initialize, { Files, Wallet } from "../../generated/cowbridge_phone_web";
import { hasCode } from "../errors";
import type { Profile } from "../types";
import { type Batch, Storage } from "./storage";

const moduleReady = initialize();

export class DurableWallet {
  isCacheVolatile = false;

  private constructor(
    private readonly storage: Storage,
    readonly files: Files,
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

  /** Loads one more partition of the relay cache. Returns false if there was none left. */
  async loadCachePartition(): Promise<boolean> {
    const file = this.wallet?.getNextCacheFile();
    if (file === undefined) return false;
    for (const { bytes } of await this.storage.readCacheFile(file)) this.files.supplyChunk(file, bytes);
    this.getWallet().loadCachePartition();
    return true;
  }

  /** Stores what the wallet has written, and `profileChanges`. When storage is full, the relay cache makes room. */
  async commit(profileChanges?: Profile): Promise<void> {
    const profile = profileChanges && { ...this.profile, ...profileChanges };
    const { wallet, cache } = this.files.takeWrites() as Batch;
    if (wallet.length + cache.length === 0 && !profile) return;
    try {
      await this.storage.commit({ wallet, profile, cache: this.isCacheVolatile ? [] : cache });
    } catch (error) {
      if (!hasCode(error, "StorageFull")) throw error;
      this.isCacheVolatile = true;
      await this.storage.clearCache();
      await this.storage.commit({ wallet, profile, cache: [] });
    }
    this.profile = profile ?? this.profile;
  }
}
